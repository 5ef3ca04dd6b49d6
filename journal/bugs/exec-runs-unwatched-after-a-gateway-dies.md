# `EXEC` runs unwatched after a gateway dies

Found by an independent test of the known bugs, by a model.

- **How it showed.** ioredis watched a balance, another client raised it, and the gateway was killed. The transaction then passed on a new connection.
- **Cause.** A watch was only in its gateway's memory.
- **Fix.** Its slot is on disk and at other gateways before `WATCH` is answered: see [notes of watches](../notes-of-watches.md).
- **Test.** The script, `watch_is_lost_with_its_gateway`, and the tests in `moves/notes`.
- **Cost.** See the same page.
