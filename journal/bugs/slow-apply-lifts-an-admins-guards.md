# A slow apply lifts an admin's guards

**Found by** an independent test of access guards, by a model.

**How it showed.** An operator's `apply` that overlapped an admin's removed the protection, required TLS and the backup.

**Cause.** The right was judged on arrival, and the command ran up to 10 s later.

**Fix.** The transaction judges the token again, by its own state. A query that gives out a secret is judged again before its answer leaves.

**Cost.** None.

**Test.** `a_right_is_judged_by_the_state_that_its_transaction_finds`, and the script `slow_apply_lifts_an_admins_guards`.
