# Cancelling everything completes an upgrade

**Found by** an independent test of upgrades, by a model.

**How it showed.** After `ebb cancel --all`, a paused upgrade moved every machine.

**Cause.** Each cluster's step was dropped by itself. That closed the rollout, and so ended its pause.

**Fix.** `--all` cancels an upgrade's rollout as a whole, which rolls it back. It costs nothing.

**Test.** The script `cancel_all_completes_an_upgrade`.
