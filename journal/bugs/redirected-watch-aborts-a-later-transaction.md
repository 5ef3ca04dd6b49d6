# A redirected WATCH aborts a later transaction

Open. **Found by** an independent test of clients, by a model.

After a rebalance and a maintenance, ioredis's plain `MULTI` got null or `CROSSSLOT`, from a watch that an earlier move had left on the connection.

**Test.** The script `redirected_watch_aborts_a_later_transaction`, which is expected to fail.
