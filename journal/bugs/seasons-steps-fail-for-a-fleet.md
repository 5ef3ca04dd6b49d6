# The runbook's season failed for a fleet

**Found by** a model's independent test of the operator's requests.

**How it showed.** The runbook says to steer `rollout-1`, but `ebb status` and `ebb history` knew no such cluster, and `ebb plan` found none once it had ended. After its cancel, `status` advised `ebb retire`, which would have removed the members just kept.

**Cause.** Only the commands that steer looked a rollout's name up. The advice was written for someone who wants to go on.

**Fix.** The three commands show a rollout's clusters. The advice is `ebb retire --undo`, and the text names both ways.

**Tests.** `a_finished_rollouts_name_shows_its_clusters_in_status_plan_and_history`, and the advice in the operator's stories of rollouts.
