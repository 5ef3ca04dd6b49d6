# A partition lets a refused `EXEC` land later (open)

**Found by** a model's test of what [an earlier fix](resent-exec-lands-later.md) had left by reasoning.

**How it shows.** A watcher's gateway is cut off just before its `EXEC`. The watcher resends the transaction at another gateway and gets `UNCERTAIN`, and its next write gets `OK`. The partition heals, TCP delivers the first try, and it runs.
That happened in two runs of two, with a client on raw sockets that keeps its first connection open. If the client closes that connection, the first try didn't run, in two runs. Nor did it after a reset. No stock library has been seen to do this.

**Cause,** from the code. The second gateway counts a silent gateway's watch as lost, and waits 3.5 s for any copy that is under way. But the silent gateway keeps the watch, and starts the transaction whenever that arrives.

**Fixes to try.** Neither was built. The earlier entry says that no wait covers this, which is true, but a watched transaction can be made to abort.

| Option | On paper |
|---|---|
| Before it answers, the second gateway has the shard's primary end that slot's watches | The first try then aborts whenever it comes. It needs a new message, and aborts the neighbours' watches too |
| A gateway that has been out of touch with its holders fails its open watches | It needs no message, but misses a gateway that is silent only to the asker |

**Test.** `partition_lets_a_refused_exec_land_later`, which is expected to fail.
