# A hand-over reorders ioredis's replica reads

**Found by** an independent test of clients, by a model.

**How it showed.** With `scaleReads`, 21 `GET`s in one maintenance saw the `DEL` behind them.

**Cause.** It read from the old gateway and the unlisted port, which are its replicas in a move.

**Fix.** After `READONLY`, ioredis's reads are redirected to its main port with a ticket, or refused by a gateway that is handing it over. Replicas for one slot were rejected on paper, since ioredis fails a pipeline whose slots have different nodes.

**Cost.** In one maintenance, 105 of 1,095 such reads were refused.

**Test.** The script of this name.

## When the map comes early

On a crowded machine that script still failed one run in three, with 0.5.0 too, and up to 99 `GET`s saw their `DEL`.

**Cause.** If ioredis has its next map before its connection to the unlisted port is ready, `READONLY` goes ahead of the pilot. No later one ends the [stopover](../a-port-for-pilots.md). The main port stopped waiting for it after 3.5 s, but the unlisted port went on serving reads.

**Fix.** Once the main port has stopped waiting, such a connection's reads are redirected like any others at a replica.

**Test.** `early_map_reorders_ioredis_replica_reads` delays that connection by 200 ms. Without the fix it failed 4 runs of 4, with about 50 such `GET`s each.

**What is left, and open.** With the fix it still fails 2 runs of 16, so it is expected to fail. A form that delayed every connection failed 3 of 16, with 1 to 3 such `GET`s. In three traces of that form, the `GET` had waited inside ioredis for a new connection to a replica. A map without that replica came first, and ioredis sent the `GET` to its primary 100 ms later. Only maps with no replicas seem able to prevent that.
From the code, and with no test: during those 3.5 s, a read at the unlisted port can pass an unawaited write that waits at the main port. It looks like a call that a default client had queued behind its pilot.
