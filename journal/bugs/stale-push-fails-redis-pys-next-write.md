# The `stale` push failed redis-py's next write

**Found by** an independent test of the clients' fixes, by a model.

**How it showed.** After a short maintenance, 8 of 8 default redis-py clients got `UNCERTAIN` for a new write that equalled their last, whose reply they had read.

**Cause.** The push that prompts a pool to replace an idle connection counted as a late reply. So the pool's close looked like [a timeout](../missed-replies.md).

**Fix.** The push counts as a notice, which is no reply.

**Left.** A client that closes with the push unread resets its connection, and by its code redis-py with hiredis does. That still counts as a missed reply, since a reset doesn't say which bytes were unread.
Forgetting the writes at the push would spare it, but would also forget a write whose reply is then lost.

**Test.** The script `stale_push_fails_redis_pys_next_write`.
