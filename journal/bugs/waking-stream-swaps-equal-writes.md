# Equal writes change places after an idle move

**Found by** `generators/hand_overs`, in 4 of 559 moves. With ten waking copies, node-redis with RESP2 lost its order in 16 of 30 idle moves.

**Cause.** A [ticket](../moving-clients-by-facts.md) knows its request only by its words. By node-redis's source, a new call gets its connection ahead of the redirected ones.
So it used the first of two equal tickets, the first redirected call used the second, and only the last was refused.
redis-rs opens a connection for each redirect, so its new calls took tickets too, and it was never doubted. Its one case fits that, with about 60 calls ahead of those before them, but didn't recur in a capture.

**Fix.** Of one connection's equal writes, only the first gets a valid ticket at a main port. Pools are spared, since they await all their replies. Nameless clients aren't.
redis-rs is redirected to the unlisted port, where no new call goes, and only with the first of its equal writes. A call that may have taken another's ticket now counts as a use of its keys.

**What went wrong on the way.** redis-rs's transactions first went to the unlisted port too. A capture showed its `WATCH` on a connection to the main port, so they would have run unwatched. They stay at the main port, where two equal ones can still be mistaken.
Its redirected `WATCH` had also got `MOVED` since tickets came, and not the `READONLY` that makes it load a map first. That is back.

**Cost.** A redirected pipeline of valkey-glide, node-redis or an unknown library gets `UNCERTAIN not run` for a write that it has twice.

**Test.** The script `waking_stream_swaps_equal_writes`: 16 of 120 moves before, and none in two runs after. In CI, `moves/tickets` and the simulator's latecomer now send equal writes.
