# A redirected `WATCH` is overtaken

Found by an independent test of clients, by a model.

- **How it showed.** In a maintenance, node-redis sent `WATCH` and then `SET` without waiting. The `SET` ran first, and `EXEC` passed.
- **Cause.** `WATCH` had no keys in its footprint, so it was redirected with no ticket.
- **Fix.** It counts as a write of its keys, so that no read passes it either. One that gets no ticket is refused. One whose ticket is void makes its transaction abort.
- **Failed attempt.** Refusing that one too gave errors to loops on one key in `hand_over_drops_a_watch`.
- **Cost.** A move can abort a few more transactions, and refuse a `WATCH` of a key that a neighbour has used.
- **Test.** The script.
