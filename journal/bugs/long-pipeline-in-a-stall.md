# A long pipeline's send timed out in a stall

Found by an independent test of clients and gateways, by a model.

**How it showed.** While a shard stalled, redis-py sent a pipeline of 100,000 commands again, and about 1,700 increments counted twice.

**Cause.** With its window full, the gateway stopped reading. The client's send timed out after 5 s, and it resent the node's whole part.

**Fix.** A library that times out is read ahead, up to 64 MiB, whatever its window does. [Past that](pipeline-past-backlog-runs-twice.md) it is refused.

go-redis has one deadline for all of a pipeline's replies, so for it a reply no longer starts the wait anew. It also has one for the whole send, and resends everything after either, as its source (9.22) shows.
No test runs it.

**Cost.** A gateway holds more of a long pipeline. What a go-redis pipeline has not sent to the members after 1.7 s is refused.

**Tests.** `redis_py_is_answered_in_time_...` in `crates/cli/tests/clients/giving_up.rs`, `a_client_with_one_deadline_...`, and `regressions/wrong/long_pipeline_in_a_stall.py`.
