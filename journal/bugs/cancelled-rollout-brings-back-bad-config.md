# Cancelling a rollout applied a config that had been rolled back

**Found by** an independent test of the operator's fixes, by a model. The fix that makes a cancel leave a person's keys caused it.

**How it showed.** While a rollout grew a cluster, a person applied a config with which no member starts. Ebb rolled it
back, and the rollout's cancel applied it again.

**Cause.** The spec that a step goes back to took over the person's config, but not the rollback.

**Fix.** It takes over a rollback as it does a request. The same mistake was in adoption: after the store was put back,
a cancel undid a person's change that only the labels remembered.

**Cost.** None.

**Test.** `a_cancel_brings_back_no_config_that_was_rolled_back`,
`a_cancel_leaves_a_persons_change_that_only_the_labels_remember`.
