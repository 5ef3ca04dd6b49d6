# An aborted transaction was sent again, and ran unwatched

**Found by** reading the code, by a model, which then showed it on real processes.

**How it showed.** A proxy dropped the reply to an `EXEC` that had aborted, and closed in good order. ioredis sent the transaction again, and it overwrote another client's write.

**Cause.** Only a reset behind the reply was remembered, and only for the same address.

**Fix.** Any end of a library's connection within 2 s of such a reply is, unless it is a pool's or follows `QUIT`. It now stops only a transaction with the same commands and no watch, from any address. So Jedis's resets no longer stop others.

**Cost.** Each transaction is hashed.

**Test.** The script of this name, and the tests in `moves/notes`.
