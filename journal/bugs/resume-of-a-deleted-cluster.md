# `ebb resume` crashed or failed on a cluster that was deleted in its turn

**Found by** a model's independent test of the operator's requests.

**How it showed.** `ebb resume NAME` killed the orchestrator. `ebb resume --all`, which the runbook advises, exited 1 and left the rollout halted.

**Cause.** Lifting the halt closed the cluster's step, and the same request then looked that step or its cluster up. If the rollout was paused too, the step wasn't closed, and the rollout halted again.

**Fix.** A request finds its step once, by index. A command passes over a deleted cluster whose step it has itself closed. A resume releases the rollout's pauses before it lifts the halt.

**Cost.** None.

**Tests.** `every_form_of_resume_gets_past_a_cluster_that_was_deleted_in_its_turn`, `operator/resume_of_a_deleted_cluster_kills_the_orchestrator` and `operator/resume_all_fails_on_a_deleted_cluster`.
