# Resuming a rollout left a cluster paused

**Found by** an independent test of the operator, by a model.

**How it showed.** A soak ran out in the pause. That cluster was never resumed, so its dead members were not replaced. A
cancel left every cluster paused, and a resume lifted a person's own pause.

**Cause.** A rollout's name stood for its open steps at that moment.

**Fix.** Each step records whether the rollout paused its cluster. A resume or a cancel lifts exactly those pauses.

**Cost.** The clusters of a rollout that the last release paused must be resumed by name or with `--all`, as the reply
says.

**Test.** `a_rollout_lifts_its_own_pauses_and_no_others`,
`a_paused_rollout_creates_no_cluster_and_a_resumed_one_leaves_none_paused`.
