# A test demanded no person where Ebb must wait for one

**Found by** a run of CI on a busy machine, traced by a model.

**How it showed.** In `a_whole_zone_returns_on_old_disks_while_everything_restarts`, three shards once waited for `ebb recover`. They were those that one restored member had led.

**Cause.** `status` said that its disk was from before their epoch, so there had been a failover since the snapshot, probably in the pause that takes it. Such a disk is no witness, and two rebooted replicas prove nothing by themselves. Forcing a failover there gives the same wait.

**Fix.** The product is right. The test now allows that wait only with that reason, and only for shards whose epoch has changed. It then runs the command, and demands every acknowledged write as before.

**Cost.** None.
