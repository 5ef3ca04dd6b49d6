# A rollout overwrote later requests

**Found by** an independent test of the operator, by a model.

**How it showed.** A drain cap was lifted, and a cluster that was asked to keep its size was shrunk. An `apply` created
again a cluster that had been destroyed while it waited. Where a step did give way, `wait` called the whole rollout
cancelled.

**Cause.** A step guessed at requests by comparing specs, and a scale compared only the size.

**Fix.** A person's request is written into the waiting step as it is accepted, and the reply says so. A step that gives
way is `skipped`, and the rollout ends as `done`.

**Cost.** Applying even an unchanged file takes a waiting cluster out of a rollout.

**Test.** `a_later_request_stands_even_if_it_changed_nothing`, `a_later_label_stands_and_keeps_no_file_from_its_turn`,
`a_cluster_that_is_destroyed_while_it_waits_is_not_created_again`.
