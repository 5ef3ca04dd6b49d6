# An idle ioredis runs a transaction late

**Found by** an independent test of stock clients, by a model. All 10 clients left the earlier value.

**Cause.** A standby kept it ready with no primary, so it retried each call by itself.

**Fix.** It has replicas only in a move, so it starts afresh with its calls queued. [Moving clients by facts](../moving-clients-by-facts.md) has the cost.

**Test.** The script `idle_ioredis_runs_a_transaction_late`.
