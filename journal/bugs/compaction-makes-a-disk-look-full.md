# A compaction makes a disk look full (open)

**Found by** a test of the fix for full disks, as part of [another bug](light-writes-wait-for-each-compaction.md). 0.6.0 has it too.

**How it shows.** Disks of 20 MB/s are 70% full, with shards of 150 MiB. After 40 to 65 s of overwrites at 1 MB/s, a shard is compacted, and `SET` gets `OOM` meanwhile.
With 0.6.0 that refused 414 writes within 80 s.

**The cause.** The coordinators refuse new data once a disk has less free than 128 MiB and room to compact the shard. While a compaction uses that room, it counts twice.

**The attempt.** Light writes no longer start compactions early, which puts the `OOM` off to about where 0.6.0 has it. A cure would have heartbeats count unfinished
tables, and replaced ones that await removal, as free. That wasn't built: the same figure decides copies and failovers, where it must be the real one.

**The test.** `regressions/outage/compaction_makes_a_disk_look_full.py` is expected to fail.
