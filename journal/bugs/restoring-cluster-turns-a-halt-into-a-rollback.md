# A cluster that was being restored turned an upgrade's halt into a rollback

**Found by** a model's independent test of [the fix for restores in a partial upgrade](../machines-that-missed-an-upgrade.md). No release had it.

**How it showed.** In an upgrade from 0.5.0, a host of that cluster had been down from the start. The whole installation was rolled back, where it should have halted.

**Cause.** Such a cluster gets the new release before its turn, and any halt at a cluster that has it counted as that release's doing.

**Fix.** A halt counts only once the cluster's turn has begun.

**Test.** `restoring_cluster_turns_a_halt_into_a_rollback`.
