# A compaction made a disk look full

**Found by** a test of the fix for full disks, as part of [another bug](light-writes-wait-for-each-compaction.md). 0.6.0 has it too.

**How it showed.** Disks of 20 MB/s were 70% full, with shards of 150 MiB. After 40 to 65 s of overwrites at 1 MB/s, a shard was compacted, and `SET` got `OOM` meanwhile.
With 0.6.0 that refused 414 writes within 80 s.

**Causes.** The coordinators refuse new data once a disk has less free than 128 MiB and room to compact the shard. While a compaction used that room, it counted twice.

Mending only that still left 31 refusals. The compaction yielded to the log's syncs until it wrote about 2 MB/s, so garbage gathered for over 80 s while it ran.

**Fix.** A heartbeat counts unfinished tables, and replaced ones that await removal, as free. They can only keep the figure from falling, and never raise it.
It was first thought that failovers and copies need the real figure. But failovers are decided under 96 MiB, where the real one is still sent, and a copy's receiver measures for itself.

From 90% of a disk's capacity, compactions also yield no more than copies do, which leaves them at least 5 MB/s. The script then had no refusal, and its longest wait was 0.2 s.
Running them at full speed there was rejected, since a cluster may stay at 90% for months.

**Cost.** From 90%, a compaction may delay syncs by 20 ms, where it was 2. A neighbor's compaction on a shared disk still counts twice.

**Tests.** `a_compaction_neither_lowers_nor_raises_the_reported_space_until_the_disk_runs_out`, `on_a_nearly_full_disk_compactions_keep_up_with_copies`, and the script
`compaction_makes_a_disk_look_full`.
