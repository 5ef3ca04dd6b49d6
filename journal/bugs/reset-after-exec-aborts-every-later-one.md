# A reset after `EXEC` aborts every later one

Found by an independent test of clients, by a model.

- **How it showed.** One job closed its connection by a reset, as Jedis does. The next 19 jobs' transactions on that slot aborted, each on a new connection.
- **Cause.** A reset within 2 s of the reply to `EXEC` counted as a lost watch. Any lost watch stopped each new connection's first transaction for a day, even one with its own watch.
- **Fix.** An answered `EXEC` is remembered for 30 s, and stops only transactions with no watch. Any other lost watch spares a watched transaction whose connection first watched 5 s or more after that watch's first refusal at the gateway.
- **Rejected.** Sparing every watched transaction. A client that is cut between two `WATCH` commands would lose the first unnoticed.
- **Cost.** That still happens if a neighbour was refused 5 s before the second `WATCH`, since it looks just like a new try. An answered `EXEC` that is resent after 30 s, or with only its last `WATCH`, is not stopped.
- **Left.** A program that connects for each transaction and never watches is still refused for a day after a neighbour's lost watch. It looks just like the client that lost it.
- **Later.** Both were mended by [knowing a retry by what it repeats](../notes-of-watches.md#retries).
- **Test.** The script, and the tests in `moves/watches` and `moves/notes`.
