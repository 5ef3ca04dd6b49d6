# With many shards, restarts on full disks stopped reads

**Found by** an independent test of fixes, by a model.

**How it showed.** With 2,048 shards and every disk full, one member's restart left no key readable until space was freed. With 256 shards it took eleven restarts.

**Cause.** The new epochs use up the spare room of the coordinators' log.

**Fix.** A larger reserve alone would only put it off, since the log is compacted into a new file. So a coordinator keeps room for its log to grow until the next checkpoint, and an empty file with room for the one after.
On a full disk that file becomes the new log, and the old log's blocks become the next such file.

We didn't write over the old log instead. A copy of the folder may have a hard link to it, and so has a log that was set aside.

**Cost.** About 5 MiB of disk for each coordinator, and more with thousands of shards.

## The members' own logs

We took the bug for fixed, after one run that passed. But three members that each held 2,048 shards stopped reads at their third to fifth restart, in every later run. With 24 members of 256 shards each, nine restarts passed.
We blamed the member's log alone. Listing each file's blocks after each restart showed two causes.

- **A member's log has a reserve of 256 KiB, however many replicas it has.** Each restart took about 110 KiB.
- **The coordinators lost their room too, at their first compaction.** Their checkpoint had grown, so the new log took 2,996 KiB in place of 2,308. The next empty file then asked for as much,
  and tmpfs gives nothing if it can't give all. The member beside it spent the rest on two new segments.

| Option | Verdict |
| --- | --- |
| A larger reserve in each segment | It stays behind when the segment ends, and every old segment holds one. Those of six segments and their manifest files held 3 MiB that nothing could use |
| Take those reserves back on a full disk | How much that gives depends on how long the log happens to be |
| Give up the mirrors | That trades safety for reads |
| **A file with 1 MiB for each 512 replicas, which the log cuts short when it finds the disk full** | Chosen. It also serves a new segment, and no sync waits for it. A smaller member has none |
| **A coordinator takes as much room as there is** | Chosen too |

The two weren't tried apart. Together they passed the script's nine restarts in both runs. A run of 30 served reads through 28, and stopped at the 29th.

**What is left.** Any such room is finite. A log could go round in its own blocks only if old entries could be flushed, and a table needs room too.
The coordinators' room also loses a little at most compactions, and in that run their log stopped growing at the 16th restart. Reads still came back after each, probably only because the member did.

**Another attempt** let a log that has no room left [delete its older mirrors](../../experiments/attempts/full-log-takes-old-mirrors.patch), which `EBB_MIRRORS=1` turns on. Both runs were of debug builds, at a load average of 180 to 370 on 32 cores.

| | Reads stopped at restart |
| --- | --- |
| As it is | 40 |
| The log takes old mirrors | 21 |

It gains nothing, and wasn't kept. A listing of one volume after each restart shows why: a store on a full disk [gives up its mirrors](../floor-of-free-space.md) anyway, and had none left by the third restart. So the difference is probably chance.
That volume's log grew from 6.1 to 10.5 MiB, and took the 4 MiB that were kept for it. Tables took another 0.5 MiB, and the coordinator's spare room fell from 2.3 to 0.5. Reads came back once space was freed, and no key was lost.

**Tests.** `outage/restart_on_full_disks_stops_reads`, `outage/coordinators_log_on_full_disks_stops_reads`, and `room_for_many_replicas_epochs_goes_to_a_log_that_needs_it_and_is_then_taken_again`.
`a_coordinators_host_fills_up_and_the_others_carry_on` needs the log to run out of room, so it takes that room away first.
