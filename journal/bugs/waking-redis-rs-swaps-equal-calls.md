# A waking redis-rs swaps equal calls

**Found by** an independent test of the gateway's fixes, by a model.

**How it showed.** After a move through which the client was idle, its first two `INCR`s of one key got each other's replies, in three runs of the generator with `SEED=9`.

**Cause.** We had guessed that the calls were mistaken for each other, but a capture showed otherwise. While redis-rs reconnects to its gateway, it sends to its standby, which was the successor.
Its first call waited there behind a transaction. The second went to the old gateway, got a ticket, and ran first. We had taken every call at the successor to be later than a redirected one.

**Fix.** redis-rs pings each node of a map that it loads. A connection that was last pinged while its client belonged elsewhere may carry *scattered* calls, whose order with those on other connections is unknown.
So may one to a gateway that redirects strays, and one on which ioredis has said `READONLY`. Of such a call and another connection's redirected one on the same key, only one runs.
A standby no longer serves such calls itself just because the client's own gateway hasn't met the client yet.

**Cost.** The other call gets `UNCERTAIN not run`, even if it is a neighbour's.

**What is left.** A ticket that was used is remembered for 4 s. And if both of its connections have broken, redis-rs pings the standby as it reconnects, with no new map.

**Tests.** The script `waking_redis_rs_swaps_equal_calls`, which failed two runs of two. In CI, `only_one_of_two_calls_runs_if_either_may_have_been_scattered`, and the simulator's latecomer, which now has a standby.
