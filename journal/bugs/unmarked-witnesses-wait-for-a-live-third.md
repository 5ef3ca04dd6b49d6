# After a reboot, a cut link stopped a shard for as long as it lasted

**Found by** an independent test of the fixes to storage, by a model.

**How it showed.** A shard's replicas restarted with no marks, and one reached the coordinators but not the other two. The shard served nothing until the link was back.

**Cause.** Since the [fix for two old disks](two-old-disks.md), two witnesses with no marks wait for the third, and the primary could only ask it directly.

**Fix.** When a primary reports too few witnesses, the coordinators' leader seals the silent ones for it, and passes on how far their logs go. If the third's goes
further, the primary is unfit and another is tried, until the third leads.

**Cost.** None. The shard still waits while the only log with the last entry is a stand-in's that no full copy can reach, since that entry may have been acknowledged.

**Tests.** `a_third_that_only_the_coordinators_can_reach_...` in `crates/director/tests/model/reboots.rs`, and the script of this name.
