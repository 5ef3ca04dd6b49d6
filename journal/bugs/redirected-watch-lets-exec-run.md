# A redirected `WATCH` let its `EXEC` run

**Found by** reading the code, by a model, and then shown on real processes.

**How it showed.** A `WATCH` got `MOVED` in a maintenance. Once that was over, a transaction on the same connection overwrote another client's write.

**Cause.** A redirect took the `WATCH` back, since a failed one [aborted the later transactions](redirected-watch-aborts-a-later-transaction.md) of a client that had followed it. Nothing remembered it once a request had run.

**Fix.** The connection keeps the slots of its redirected watches until its next transaction, `UNWATCH` or `DISCARD`, or until the same `WATCH` starts there. A transaction on such a slot gets `UNCERTAIN not run`. They go with it to a successor.

**Rejected on paper.** An abort, which a caller with no watch may take for success. Asking the other gateway whether the `WATCH` came: the watch would still be there, and not here.

**Cost.** A client that followed the redirect, kept this connection and comes back to it looks the same. Its first transaction there gets that error, if it is on that slot.

**Tests.** The script of this name, and `a_redirected_watch_stops_the_next_transaction_on_its_slot_here`.
