# Cancelling a rollout undid a person's own request

**Found by** an independent test of the operator, by a model.

**How it showed.** A person grew a waiting cluster. The rollout's cancel shrank it again, and destroyed the new volumes.
Also, `cancel CLUSTER` let the next cluster start while the undo still ran.

**Cause.** A rollout's name stood for its clusters, and each was cancelled as if named.

**Fix.** A step records the spec that it began from, and takes over each key that a person changes later. A rollout's
cancel goes back to that, only where its change is running. A running move off a retiring host is undone too. A cluster
that is left out keeps its place, as `undoing`.

**Cost.** Steps gain optional JSON fields, and a stage. A step that the last release began is undone as before.

**Test.** `a_cancel_leaves_a_persons_change_of_a_waiting_or_soaking_cluster`,
`a_cancel_undoes_only_the_rollouts_part_of_a_running_operation`,
`a_cancelled_cluster_keeps_its_place_until_its_change_is_undone`.
