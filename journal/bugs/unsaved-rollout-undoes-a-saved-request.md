# An unsaved rollout undoes a saved request

**Found by** an independent test of the controllers, by a model.

**How it showed.** A rollout that had exited 1 turned up after the store was rebuilt, and shrank a cluster against later requests.

**Cause.** A request outranked only records of its own subject, and a rollout is another subject.

**Fix.** A waiting step keeps the number of its cluster's last request that was made where the step was known. A higher number means that a store without the rollout took a request, and the step is skipped. Admitting a rollout also renumbers its clusters' records, so an earlier unsaved request loses to it. Comparing terms at adoption would have skipped clusters after any restart and pause.

**Cost.** One more record is saved with each request for a waiting cluster.

**Test.** `a_rollout_that_turns_up_gives_way_only_to_requests_that_were_made_without_it`, and the script `unsaved_rollout_undoes_a_saved_request`.
