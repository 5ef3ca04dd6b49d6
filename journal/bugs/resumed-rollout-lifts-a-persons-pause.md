# Resuming a rollout lifted a person's pause

**Found by** an independent test of the operator's fixes, by a model. The fix that gave rollouts their own pause caused it.

**How it showed.** A cluster was left out of a rollout, the rollout was paused, and its last waiting cluster was left out
too. The person then paused the first cluster by name. Resuming the rollout lifted that pause, and leavers were destroyed.

**Cause.** The `undoing` step closed while it still had its cluster paused. A pause by name takes over only from an open step.

**Fix.** A step stays open for as long as it has its cluster paused.

**Cost.** Such a rollout stays `paused`, where it was `cancelled`, until it is resumed or cancelled.

**Test.** `a_rollouts_pause_holds_a_cluster_that_is_being_undone_and_lifts_no_persons_pause_of_it`.
