# Open: with many shards, a restart on full disks stops reads

**Found by** an independent test of fixes, by a model.

**How it showed.** With 2,048 shards and every disk full, one member's restart left no key readable until space was freed. With 256 shards it took eleven restarts.

**Cause.** The new epochs use up the spare room of the coordinators' log.

**Fix.** None has been tried. A reserve that grows with the shards would put it off.

**Cost.** None.

**Tests.** `outage/restart_on_full_disks_stops_reads`, which is expected to fail.
