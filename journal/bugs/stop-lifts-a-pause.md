# Stopping a cluster lifted its pause

**Found by** an independent test of the operator, by a model.

**How it showed.** After `ebb pause`, `ebb delete cluster` and `ebb apply`, a held shrink went on.

**Cause.** The deletion cleared the pause on purpose. `apply` alone does not.

**Fix.** Only `ebb resume` lifts a pause. The `apply` warns that the cluster is paused.

**Cost.** None.

**Test.** `a_pause_outlasts_a_stop`.
