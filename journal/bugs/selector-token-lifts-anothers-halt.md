# A selector's token lifts another cluster's halt

**Found by** an independent test of access guards, by a model.

**How it showed.** `ebb resume silver` let a rollout go on that a gold cluster had halted.

**Cause.** Resuming any cluster lifted its rollout's halt, and needed only that cluster.

**Fix.** Only the cluster that caused a halt lifts it, and that needs every cluster of the rollout, or the installation if the rollout retires hosts.

**Cost.** To go on, resume the rollout or the cluster that halted it.

**Test.** The script `selector_token_lifts_anothers_halt`.
