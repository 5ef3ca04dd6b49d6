# A waking redis-rs swaps equal calls

**Found by** an independent test of the gateway's fixes, by a model.

**How it showed.** After a move through which the client was idle, its first two equal `INCR`s got each other's replies, in three runs of the generator with `SEED=9`.

**Cause.** It isn't traced.

**Fix.** None yet.

**Cost.** It is open.

**Tests.** The script `waking_redis_rs_swaps_equal_calls`, which is expected to fail.
