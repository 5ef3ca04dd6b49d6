# A nearly full member was never replaced, and stopped reads

**Found by** a model's independent test of the [floor of free space](../floor-of-free-space.md). 0.6.0 passes all three scripts.

**How it showed.** Another program left 10 to 40 MiB on one member's disk. Its shards stayed at two full replicas for good, a shrink never ended, and the stand-ins' logs then filled the sound disks.
With three members and 3 MiB left, reads failed for 10 s of every 11.

**Cause.** In 0.6.0 such a member ran into a full disk and hung, and a hung member is left out and then emptied. The floor keeps it running, so neither happened.

- With under 64 MiB free it was left out of every epoch. But it kept up as a learner, so placement took it for a replica that was about to return, and planned no repair.
- Where nobody could stand in, it was taken back whenever its stall was forgiven. It turned away the entries that it had missed, and the epoch change held reads until it timed out.

**Fix.** Placement counts on no member that is out of disk, unless that is a full replica. A former replica with under 64 MiB free returns only as a learner that has caught up.

**Cost.** A disk that is nearly full for a moment has its replicas rebuilt elsewhere with no grace. On full disks, a restarted member needs a few more round trips to return.

**Tests.** `full_disks` in the director's model, and `nearly_full_members_shards_are_never_repaired`, `nearly_full_member_fills_the_others` and `follower_without_room_stops_reads` in `regressions/outage`.
