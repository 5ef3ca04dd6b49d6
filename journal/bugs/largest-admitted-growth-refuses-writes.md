# The largest growth that is admitted got overwrites refused on small disks

**Found by** an independent test of full disks, by a model. 02cd9fd has it too, and admits more.

**How it shows.** 3 members with 60 MiB each, on disks of 520 MiB, may grow to 21. Overwrites at about 100 MiB/s then get `OOM` for 2 to 7% of writes. At a tenth of that rate none does. Nothing is lost.

**Likely cause,** from reading only. Each member lets garbage gather up to three quarters of its window before it merges. Seven on one disk gather seven times that, and no forecast counts it.

**What was tried, and kept.** The garbage that may gather is now three quarters of the room for a log, where that is less than the window. That room shrinks as the disk fills, however many members share it.
It costs more merging on disks with under 1.25 GiB to spare. In four runs each on a busy machine, the least free space rose from 221 to 236 MiB to 256 to 275 MiB. Writes are refused at about 130.
None of the eight runs had a refusal, so they didn't show that the bug was gone.

**The fix** was [the floor](../floor-of-free-space.md), which slows heavy overwrites before garbage gets them refused. A faster client showed that: eight connections sent prepared pipelines
for 30 s. 0.6.0 refused 4,064 of 196,352 writes. With the floor, a release build refused none of 277,760 and kept 167 MiB free, and a debug build none of 156,672.

Counting that garbage would refuse layouts on small disks that are admitted today and work.

**Test.** `regressions/outage/largest_admitted_growth_refuses_writes.py`, and `garbage_does_not_gather_where_room_is_short` in `crates/storage/tests/storage/space.rs`.
