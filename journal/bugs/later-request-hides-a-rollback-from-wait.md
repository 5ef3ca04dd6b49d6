# A later request hides a rollback from `wait`

**Found by** an independent test of an on-call engineer's work, by a model.

**How it showed.** `ebb wait` exited 0 for a config that had been rolled back, since somebody had retired a host meanwhile.

**Cause.** Every request erased the rollback.

**Fix.** It stays until its operation is over and another begins, or until an apply or a cancel.

**Cost.** The second person's `wait` exits 1 too.

**Test.** `a_rollback_outlasts_the_requests_that_join_its_operation`, and the script `later_request_hides_a_rollback_from_wait`.
