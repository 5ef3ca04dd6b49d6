# A power cut during creation, with one host dead, hung the cluster for good

Known from the project's own records.

**How it showed.** A dead host kept a new cluster at its one coordinator. After a power cut that coordinator waited for the dead member, and nothing could replace the member without it.

**Cause.** A sole voter with no mark may be on an old disk, so it had to hear from every member.

**Fix.** It does without one zone if all members of the others answer with no log and no shard, on the disks that they registered with, and no host names another voter. A grown quorum has a voter in a third zone,
and a written shard a replica there. Either would show a log, a shard or a new disk id, unless its disk is a second old copy. So this rests on what the quorum's usual rule does.

**Cost.** Two old disks from a cluster's first moments can now pass while a zone is away, if every other host's list is as old. No format changes.

**What is left.** It still waits if two zones are silent, if a member outside the silent zone had yet to register, or if the other voters had already been called.
`a_new_cluster_waits_for_two_silent_zones_after_a_power_loss` is expected to fail.

**Tests.** `after_a_power_loss_a_new_cluster_...` and `the_seeds_old_log_waits_for_a_silent_member_...` in `crates/coordinator/tests/simulation/main.rs`, and the script of this name.

**Later.** That rule and its limits are gone. A sole voter with no mark never leads, and the operator [founds the cluster again](sole-voter-with-a-partial-list.md). The script still holds, and the other tests were replaced.
