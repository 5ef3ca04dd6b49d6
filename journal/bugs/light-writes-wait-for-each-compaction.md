# Light writes waited for each compaction

**Found by** a test of the fix for full disks, [the floor](../floor-of-free-space.md). No release had it.

**How it showed.** Disks of 20 MB/s were 70% full, with shards of 150 MiB and 410 MiB free. Under 1 MB/s of overwrites, a lone `INCR` waited
6 to 7.5 s again and again, and about 200 `SET`s got `OOM`. With 0.6.0 the longest wait was 0.2 s.

**The cause.** Under the upper floor, no write passed while a flush or compaction ran. A write that waited also declared a shortage, which had
whole shards compacted at 5% of garbage, though that couldn't lift the disk over the floor.

**The fix.** The upper floor only keeps heavy writes from causing `OOM`, and the lower one keeps the disk alive. So while a store logs under 4 MiB a second,
its writes need only the lower floor, and declare no shortage. Heavier loads keep that rate during a compaction.

Two other ways were rejected by reasoning. Letting all writes down to the lower floor during a job would bring `OOM` back for heavy overwrites.
Skipping the compactions that can't reach the floor would leave the stall on disks where they can.

**The cost.** A comparison, and only on a disk that is near its floor. Light overwrites can again leave enough garbage for a short `OOM`, as in 0.6.0.
On a full shard, writes under the lower floor still wait for a whole compaction.

**The tests.** `light_writes_pass_the_upper_floor_but_not_the_lower_and_heavy_ones_pass_neither`, and `regressions/outage/small_writes_wait_for_each_compaction.py`,
whose longest wait is now 0.1 s. That script first forbade `OOM` too, and then failed in 1 run of 2. The demand moved to
[a script of its own](compaction-makes-a-disk-look-full.md), which 0.6.0 fails as well.
