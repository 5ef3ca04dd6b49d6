# A proxy hides a lost watch

**Found by** reading the code, by a model, which then showed it on real processes. **It is open in part.**

**How it showed.** A proxy dropped ioredis after its `WATCH`, and closed its own connection to the gateway in good order, or kept it. `EXEC` then ran unwatched.

**Cause.** An orderly close passed for a program that was done, and a kept connection passes for a live watcher.

**Fix.** If a library closes a watching connection without `QUIT`, that stops a new connection's first transaction on the slot for 30 s, if it writes and has no watch.

**Left.** The kept connection [can't be told from plain use](../notes-of-watches.md#what-is-left).

**Cost.** A program that exits with a watch open can get such a transaction of its neighbour refused.

**Test.** `proxy_closes_a_watchers_connection`, and `an_end_that_may_be_no_fault_stops_few_transactions_and_briefly`. `proxy_hides_a_lost_watch` is expected to fail.
