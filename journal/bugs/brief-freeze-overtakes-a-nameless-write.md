# A brief freeze lets a nameless client's write run after a later one (open)

**Found by** a model's test of what [an earlier fix](frozen-gateway-runs-an-overtaken-write.md) had left by reasoning.

**How it shows.** A client that names no library sends `SET key 1` to a frozen gateway, and keeps that connection open. Once the map names another gateway, it sends `SET key 2` there. The first wakes after about 3 s, both writes get `OK`, and the key is 1.
That happened in five runs of five. An earlier form of the script, which sent its write without waiting for the stop to take effect, showed it in two of three. A client that calls itself redis-rs waits at the second gateway until the freeze is 5 s old, and its first write is then refused. The client is a script on raw sockets, and no stock library has been seen to do this.

**Cause.** The maps drop a gateway 2 to 3 s into a freeze, and it counts itself as frozen only at 5 s. Barriers cover that gap, but nameless clients pass none.

**Fixes to try.** None was built.

| Option | On paper |
|---|---|
| A gateway that wakes refuses a nameless client's write that has lain unread for longer than that client's limit of 1.8 s | It passes this script. It misses a write that arrives just before the thaw, or after it |
| A nameless connection's first write passes a barrier, as a library's does | It closes the case. A nameless client may wait only 1.8 s, so after each machine's death such clients would get `UNCERTAIN not run` for up to 3 s |
| A gateway dismisses its nameless connections after a freeze of 2 s, the soonest that the maps drop it | It closes the case too. But its pulse beats once a second, so a stall of 1 s could refuse and close every such connection, though no map had changed |

**Test.** `brief_freeze_overtakes_a_nameless_write`, which is expected to fail.
