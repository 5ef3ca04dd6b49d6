# A hand-over reorders ioredis's replica reads

**Found by** an independent test of clients, by a model.

**How it showed.** With `scaleReads`, 21 `GET`s in one maintenance saw the `DEL` behind them.

**Cause.** It read from the old gateway and the unlisted port, which are its replicas in a move.

**Fix.** After `READONLY`, ioredis's reads are redirected to its main port with a ticket, or refused by a gateway that is handing it over. Replicas for one slot were rejected on paper, since ioredis fails a pipeline whose slots have different nodes.

**Cost.** In one maintenance, 105 of 1,095 such reads were refused.

**Test.** The script of this name.
