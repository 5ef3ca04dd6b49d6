# A fifth equal watcher runs unwatched

**Found by** a review of [the fix that caused it](finished-watchers-shut-out-writers.md), by a model. **It is open in part.**

**How it showed.** Six watchers in turn had their connections closed in good order, and sent the same transaction on new ones. The fifth ran.

**Cause.** They passed for one writer that connects for each try.

**Fix.** A try counts only if the connection of the one before has ended, with no further transaction.

**Cost.** A writer that connects for each try and never closes is refused for as long as watchers keep closing on its slot.

**What is left.** Five watchers that each exit at their error send the same bytes as five finished watchers and one writer's five tries. No wait tells them apart.
Refusing in both was tried: on a healthy cluster it refused 30 of that writer's 30 tries, and would have for ever.

**Tests.** The script `fifth_equal_watcher_runs_unwatched`, and `equal_watchers_that_stay_connected_never_pass_for_one_writers_tries`. `fifth_exiting_watcher_runs_unwatched` is expected to fail.
