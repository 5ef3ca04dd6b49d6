# Partly open: with many shards, restarts on full disks stop reads

**Found by** an independent test of fixes, by a model.

**How it showed.** With 2,048 shards and every disk full, one member's restart left no key readable until space was freed. With 256 shards it took eleven restarts.

**Cause.** The new epochs use up the spare room of the coordinators' log.

**Fix.** A larger reserve alone would only put it off, since the log is compacted into a new file. So a coordinator keeps room for its log to grow until the next checkpoint, and an empty file with room for the one after.
On a full disk that file becomes the new log, and the old log's blocks become the next such file.

We didn't write over the old log instead. A copy of the folder may have a hard link to it, and so has a log that was set aside.

**Cost.** About 5 MiB of disk for each coordinator, and more with thousands of shards.

**What is left.** A member's own log must take each new epoch too, and has a reserve of 256 KiB. Three members that each held 2,048 shards stopped reads at their third or fourth restart. We had taken the bug for fixed, after one run that passed.
A larger reserve helps only until the segment ends, since the next one needs a new file. With 24 members, which held 256 shards each, nine restarts passed where the fourth had failed.

**Tests.** `outage/coordinators_log_on_full_disks_stops_reads`, and `outage/restart_on_full_disks_stops_reads`, which is expected to fail. `a_coordinators_host_fills_up_and_the_others_carry_on` needs the log to run out of room, so it now takes that room away first.
