# Two old coordinators' logs took the map back in time

Known from the project's own records, where it had been written down as a limit.

**How it showed.** Two of five coordinators were down while a shard took in a stand-in. After a power cut, two others came back on disks from before that, and the fifth was
late. The four agreed on the old map. The shard went on from its former replicas, the stand-in dropped its log, and 136 of 800 keys reverted while `status` said converged.

**Cause.** Logs with no mark count all but one, so two old ones beside two that had missed the commits pass for a quorum. Nothing compared the map with the members' disks.

**Fix.** The leader compares at each registration. An entry of an epoch that the map never proposed, or a shard that it never gave that member, proves that commits were
lost. The map then forgets where every shard is, as after a forced restart, so nobody drops a copy and `status` asks for `ebb recover`. That finds the stand-in's log,
and lost nothing in the script. A shard whose replicas have all restarted now waits until the members have registered with a new leader, so the check comes first.

**Why not wait for the fifth coordinator, as shards wait for a third replica.** One dead machine would then keep the whole database down after a power cut, and three
coordinators with two old logs would still pass.

**Cost.** After a restart of everything, no shard serves until the last member has registered, or for about a second more if one stays away. Raft logs have one more kind of
step. No run of 4,000 simulator seeds raised a false alarm.

**A second check.** The first needs a member that took part in the lost epochs. So each member also notes on its volume the highest version of the map that it was sent. At its first registration
with a leader, a version above the one that this leader began with proves that commits were lost. The present version wouldn't do, since the registrations themselves raise it. The note is written at most four times a
second, and never synced.

**What is left.** These detect, and prove nothing when they find nothing. Writes can still be lost if no member that is up was sent a later map, or the power failed before its note reached the disk, which
takes up to 30 s. It also takes two old disks, a reboot, and the other logs lagging or late. All that answers is then what a power cut before the lost commits would have left, with those members dead,
and that must not need a person. `with_its_stand_ins_away_...` shows it, and is expected to fail.

**Tests.** `a_map_that_came_back_on_old_disks_...` in `crates/director/tests/model/recovery.rs`, `a_member_that_took_no_part_...` in `reboots.rs` beside it, and the script of this name.
