# After a reboot, a cut link stopped a shard for as long as it lasted

**Found by** an independent test of the fixes to storage, by a model.

**How it showed.** A shard's replicas restarted with no marks, and one reached the coordinators but not the other two. The shard served nothing until the link was back.

**Cause.** Since the [fix for two old disks](two-old-disks.md), two witnesses with no marks wait for the third, and the primary could only ask it directly.

**Fix.** A primary with too few witnesses asks its new replicas to seal the silent ones for it, and to pass on their answers, and any entries that it lacks. At first they passed on only how
far each log went. A third that was ahead then had to lead, and if it was a stand-in the shard waited.

**Attempts that failed.** The coordinators' leader did the asking at first. In about one run of six the leader was itself one of the two that the third couldn't reach.
Leaving out entries that only opened a superseded epoch [lost a write](relayed-witness-is-outranked.md).

**Cost.** None. The shard still waits if no new replica can reach the third.

**Tests.** `a_third_that_the_other_two_cannot_reach_...` in `crates/replication/tests/old_disks.rs`, and the script of this name.
