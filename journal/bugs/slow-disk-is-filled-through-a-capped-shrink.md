# A bad disk was filled all through a capped shrink

**Found by** a model's independent test of [the fix for receivers that their copies slow](slow-disk-is-emptied-for-its-copies.md). No release had it.

**How it showed.** Under a `drainRate` of 128 KiB, a receiver whose syncs took 300 ms began to be emptied after 104 to 111 s, where it had been 10 to 12. Meanwhile 33 shards of 64 had two full replicas.

**Cause.** Copies excused a receiver's slowness from an eighth of the others' rate on, however low that was. The throttle never goes under 2 MB/s, so it could not show that they weren't the cause.

**Fix.** They excuse it only from 4 MB/s on.

**Test.** `slow_disk_is_filled_through_a_capped_shrink`.
