# A refused `EXEC` left its connection in the transaction

Found by an independent test of clients and gateways, by a model.

**How it showed.** After a gateway had been full, redis-py read `QUEUED` as the value of any key.

**Cause.** To free a large transaction, the gateway skipped the unfinished request without knowing that it was the `EXEC`.

**Fix.** Only a request that is large itself is skipped. The `EXEC` of a transaction that was dropped gets `UNCERTAIN not run`, where it got `EXECABORT`.

**Tests.** `a_transaction_that_is_dropped_for_room_...` in `crates/resp/tests/bad_input.rs`, and `regressions/wrong/refused_exec_leaves_multi_open.py`.
