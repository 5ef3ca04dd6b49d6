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

**What that left.** It still failed 2 runs of 16. A form that delayed every connection failed 3 of 16, with 1 to 3 such `GET`s. In three traces of that form, the `GET` had waited inside ioredis for a new connection to a replica. A map without that replica came first, and ioredis sent the `GET` to its primary 100 ms later. Only maps with no replicas seem able to prevent that.
From the code, and with no test: during those 3.5 s, a read at the unlisted port can pass an unawaited write that waits at the main port. It looks like a call that a default client had queued behind its pilot.

## Replicas that serve no slot

Both fixes refused reads at replicas, but the client reorders before any gateway sees the read. So it must have nowhere else to send one.

| Option | Verdict |
| --- | --- |
| Name no replicas | On paper. ioredis would close its connections to the old gateway and to its stopover under their calls, and send no `READONLY` to end the stopover |
| Replicas for one slot | On paper. It fails any pipeline that has that slot and another |
| **Name them in a range that a later range overrides** | Kept. ioredis keeps a connection to every node of every range, but routes a slot by the last range that has it |

Only the connection on which ioredis loads its own maps gets that form of `CLUSTER SLOTS`, so a program that asks sees no overlap. A client with `scaleReads` now routes exactly as one without.

In the early-map script, 95 of 1,115 `GET`s were refused before, and none of 1,111 after. The reorder itself came in one run of eight, so the scripts now also require that no slot ever has a replica. That failed at once on the old code.

**What is left.** A client keeps a map of 0.5.0 until its next move, so the rules for reads at replicas stay, and the manual says to restart one that 0.5.0 has moved.
