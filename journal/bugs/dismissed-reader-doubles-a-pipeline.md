# Closing a connection that had only read doubled another's write

**Found by** an independent test of clients, by a model.

**How it showed.** A password that ended during a stall doubled 8 of 8 increments of asyncio redis-py.

**Cause.** A connection that had never written was closed at once. One pipeline spans side ports, and if one connection breaks, redis-py resends every command that got an error.

**Fix.** A connection of a pool, or at a side port, is treated as a writer once it has run any request. That holds for a dismissal, and for a gateway that is out of memory.

**Test.** `dismissed_reader_doubles_a_pipeline`.

**Cost.** Such a reader that stops holds its replies for 30 s in a full gateway, and not 2 s.
