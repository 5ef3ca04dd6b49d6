# A proxy hides a lost watch

**Found by** reading the code, by a model, which then showed it on real processes. **No server can end the rest.**

**How it showed.** A proxy dropped ioredis after its `WATCH`, and closed its own connection to the gateway in good order, or kept it. `EXEC` then ran unwatched.

**Cause.** An orderly close passed for a program that was done, and a kept connection passes for a live watcher.

**Fix.** If a library closes a watching connection without `QUIT`, that stops a new connection's first transaction on the slot for 30 s, if it writes and has no watch.

**Left.** The kept connection. In one history a client watches, loses its connection behind a proxy, and sends its transaction on another. In the other a client watches and thinks, while a second connects and writes the key. The gateway gets the same bytes at the same times,
and the second history is what `WATCH` is for. Valkey ran 63 of 90 such transactions. `SET ... IFEQ` carries its condition with it.

**Cost.** A program that exits with a watch open can get such a transaction of its neighbour refused.

**Test.** `proxy_closes_a_watchers_connection`, and `an_end_that_may_be_no_fault_stops_what_may_follow_from_it_and_briefly`. `proxy_hides_a_lost_watch` checks the remedy.
