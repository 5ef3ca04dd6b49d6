# A rollout took a cluster that was still changing for done

**Found by** an independent test of the operator, by a model.

**How it showed.** After a lost store, the rollout's command was run again. The next cluster started while the first still drained, with no soak.

**Cause.** A cluster whose spec was already the target got no step.

**Fix.** If its operation is still open, it gets a step that goes first. The step takes a place, passes the gate and soaks. A cancel leaves its change alone, since
the rollout didn't make it.

**Cost.** A rollout also waits for an unrelated operation on a cluster that it names and needn't change.

**Tests.** `a_cluster_that_is_still_on_its_way_to_the_rollouts_spec_takes_a_place_and_is_not_undone`, and the script of this name.
