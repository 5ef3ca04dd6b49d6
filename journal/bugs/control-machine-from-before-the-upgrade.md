# A control machine from before the upgrade dropped requests, or took no host

**Found by** a model's independent test of backups and upgrades.

**How it showed.** Put back to 0.5.0 after a finalize, it dropped every label, and destroyed a held leaver. With `maxP99` in a spec it took no host at all. Put back to 0.6.0, it let a restore bring back a removed user.

**Cause.** It adopted the hosts' records before it followed the upgrade, and signed them anew without the fields that it didn't know. If it couldn't parse a join, no agent got as far as offering the program.

**Fix.** An agent [joins no orchestrator that a finalize has left behind](../machines-that-missed-an-upgrade.md). It reports the upgrade and offers the program instead.

**Cost.** One call before each join.

**Tests.** `control_machine_from_before_the_upgrade_drops_holds_and_labels`, `control_machine_from_before_the_upgrade_takes_no_host`, `control_machine_of_0_6_0_forgets_an_ended_user` and `a_release_is_left_behind_only_once_no_rollback_can_reach_it`.
