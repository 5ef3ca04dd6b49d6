# A spare node strands a new ioredis

**Found by** a review of [an earlier fix](spare-node-strands-idle-ioredis.md), by a model.

**How it shows.** ioredis starts from a gateway, and is shown a neighbour's gateway as a replica. A seal later closes its idle connection. Of 12 such clients, 9 kept the earlier of two values, and all scanned no key.

**Cause.** With a replica left, it doesn't start afresh, and has no master to scan. Version 5 then sends each call to any replica. Version 6 fails each call within itself, and retries the transaction last.

**Fix.** Version 5's calls count as [scattered](waking-redis-rs-swaps-equal-calls.md), so one of the two gets `UNCERTAIN not run`.

**Ebb's own close set it off,** so a hand-over now leaves such a connection open. Its client is redirected when it wakes, and loads a map. The gateway can't tell which ioredis has a spare that it never used.
So it counts, for each address, those that log in while its maps have a spare, less those that came by a stopover. If any remain, none of them is closed. Leaving every moved client open was rejected on paper, since each would hang if the machine then lost power.
That count [proved wrong under load](moved-ioredis-is-stranded.md), and moved clients now stay open too. The rule [also takes in clients that started from the endpoint](seal-leaves-an-idle-ioredis-connected.md).

**What is left is the library's own.** The connection still ends if the machine stops while its client is idle. A capture shows version 6 writing both calls to one connection in the wrong order, having sent them nowhere before. The empty scan sends nothing at all.
Against Valkey 9.1.0, with one master, one replica and `timeout 2`, all 12 clients kept the earlier value and scanned no key.

**Why the spare stays.** A client that starts, and one that loads maps on a timer, each open a connection only to send `CLUSTER SLOTS`. The second resends its writes if the map lacks its gateway.
Refusing both would keep a client with one address from starting for as long as the neighbour stays.

**Tests.** `stranded_ioredis_5_scatters_its_writes`. `spare_node_strands_a_new_ioredis` had 6 wrong values and 12 empty scans before, and none after. Each client's transaction is refused there, since ioredis resends it behind the later call.
