# Neighbours cost an idle redis-py its calls

**Found by** `retire_breaks_scans_and_transactions`, which had passed until [tickets](../moving-clients-by-facts.md) came.

**Cause.** Any use of a key from the same address since the seal counted as the end of the waking client's pipeline.

**Fix.** A pipeline of blocking redis-py takes all its connections before it sends anything. A sealed gateway now puts a push on each idle one, which makes the pool open another.
It answers that login once the successor has noted the moment, and only later uses count. A pipeline that had already taken its connection skips the push, and is judged as before.

Counting from shortly before the request's arrival was rejected on paper, since a timer would then decide the order.

**Cost.** Such a login waits for a letter, for 200 ms at most. Other clients, and any in a rebalance, still get the error.

**Test.** That script, and `after_a_late_login_only_later_uses_count_however_close_they_are`. `notice_splits_a_pipeline` still gets its refusals.

## The other clients

In one history a client wakes and writes a key, just after a busy neighbour has written it at the successor. In the other, one client's earlier write is slow to reach the old gateway, and its later one has run at the successor.
Both gateways get the same bytes from the same address, so the write is refused in both. We looked for a fact that parts them, all on paper:

| Idea | Why not |
| --- | --- |
| Prompt asyncio's pool to reconnect too | It sends to each node as soon as it has that connection, so a login shows nothing |
| Exempt asyncio, which routes a pipeline without yielding | A gateway only guesses that a client is asyncio, and takes some blocking ones for it |
| Ignore a use whose connection has since begun another pipeline | That holds only for blocking redis-py, which is spared already |
| Ignore uses on connections that have been busy for a minute | A timer would decide the order, and only for clients that sleep that long |
| Give each client a mark in its map | A map has only addresses, and a library sends nothing of it back |

So the error stays. It is `UNCERTAIN not run`, and safe to retry.
