# One gateway for each client

This replaces the parts of [gateway.md](gateway.md) on maps, scans and the wait of a client with no name. [A table](placing-clients.md) has since taken over from the hash in choosing a gateway.

## The problem

Clients were shown every gateway, each with the slots that its host led, but no gateway answered `MOVED`. So a client never learnt that its map was wrong, and nothing in a request
told a gateway which map it came from. Five views of the map, a second port and three duties for scans had not mended that:

- After a retired host was switched off, valkey-glide and redis-rs sent its slots' commands to random nodes for good, and 3 to 9% of keys ended on the earlier of two values.
- redis-rs's `scan()` asks a random node, and usually got no keys. A scan for a hash tag gave each key once for each node. `DBSIZE` by an old map gave 0.
- ioredis, which was shown one node, had nobody to ask when that machine lost power.

Two designs have a right rule. In **one gateway**, a client is shown one node, and every node answers for the whole cluster. In **fixed slots**, as in Redis, an address scans and
counts only its own slots and redirects the rest. That one is `experiments/gateway/fixed-slots.patch`. As in Redis, an address's slots change when a primary moves. Its `CLUSTER SHARDS` and hand-over weren't built.

## What each costs

`experiments/gateway/maps.py`, with release builds on 32 quiet cores that also ran the load, 15 members on 15 hosts, and homes in memory. The two took turns, three times each. `ebb bench` writes keys of Zipf skew 1 and checked every answer.
`redis-benchmark`'s keys are uniform, and its processor time is rough, since it sets a sample of 1.5 s against the whole run's rate. All the load came from one address, so **one gateway carried all of it**, against 15.

| Load | Fixed slots, thousand writes/s | µs a write (in gateways) | One gateway, thousand writes/s | µs a write (in gateways) |
| --- | --- | --- | --- | --- |
| `ebb bench`, 1,024 clients | 173, 189, 187 | 93, 85, 84 (39) | 179, 182, 186 | 65, 62, 61 (22) |
| The same, with one event loop | 236, 254, 250 | 64, 61, 62 (27) | 60, 59, 65 | 60, 59, 56 (17) |
| 150,000/s, 300 connections to each node | p99 104, 69, 93 ms | 92, 86, 93 (39) | p99 25, 31, 27 ms | 69, 67, 63 (20) |
| 64 clients, pipelines of 16 | 255, 268, 265 | 57, 58, 57 (22) | 176, 179, 201 | 43, 41, 36 (5.6) |
| 256 clients, pipelines of 16 | 539, 565, 546 | 34, 33, 33 (11) | 346, 340, 362 | 40, 40, 37 (9.2) |
| The same, with one event loop | 559, 604, 601 | 32, 31, 31 (11) | 266, 237, 243 | 25, 27, 27 (4.2) |
| `redis-benchmark --cluster -c 1024` | 199, 214, 214 | 77, 75, 72 (32) | 207, 222, 222 | 62, 56, 56 (18) |
| `redis-benchmark --cluster -c 256 -P 16` | 694, 726, 726 | 27, 26, 26 (5.2) | 664, 726, 726 | 31, 28, 26 (4.4) |
| One client | p50 0.68, 0.56, 0.52 ms | | p50 0.50, 0.47, 0.44 ms | |

The guess was that one gateway would cost a third more for lone writes, and double for pipelines. It costs about the same or less, because fewer processes wake. It loses a third of the peak rate of `ebb bench`'s pipelines.

**These figures favour one gateway.** On one machine every link is a Unix socket, so both designs make the same hops. On separate machines, fixed slots keeps that hop local, and one gateway adds a network round trip,
usually between zones. That was not measured.

## What each gets wrong

One run of each script, on a busy machine.

| Case | Fixed slots | One gateway |
| --- | --- | --- |
| redis-rs's `scan()` of 3,000 keys, with no fault | 51 keys, and no error | All, once |
| A scan by a map from before a growth (`scan_by_an_old_map`) | 253 of 1,000 keys, and no error | All |
| A tag's scan by such a map (`scan_of_a_hash_tag`) | 69 of 200 scans missed keys | None |
| valkey-glide after a switch-off (`lost_node_scatters_writes`) | 71 of 1,000 keys out of order, until it loaded a map | 0 |
| Asyncio redis-py through resizes (`shared_client_splits_a_pipeline`) | `ClusterError: TTL exhausted` | No error |
| `dbsize_by_an_old_map`, `tag_scan_repeats_after_a_move`, `ioredis_stays_on_a_dead_machine` | Right | Right |

The fifth is probably two gateways that redirect to each other while their views differ, which more work could mend. The first three are the design itself: a scan carries no slot, so nothing can redirect it. One gateway is kept,
since it passes all of them and carries 150,000 writes/s from one machine.

## Which gateway

ioredis, redis-py and redis-rs load their next map from any node that they know, and drop the nodes that it lacks. So a client's gateway, its standby and the endpoint must all show it the same map. The first three options were rejected on paper.

| Option | Verdict |
| --- | --- |
| Each gateway names itself, and the endpoint deals clients out | A client changes its gateway whenever it asks its standby |
| Fixed pairs of gateways | The endpoint can't know a client's pair, and a shrink breaks the pairs up |
| A second port that means "asked as a standby" | It doesn't say whose |
| **Rendezvous hashing of the client's address** | Chosen. It needs no state, and it also names the successor in a hand-over |

The hash ranks 15 members, so that a shrink of a large cluster moves nobody. They were at first the 15 lowest ids. But ids are given zone by zone, so of 90 members those were all in one zone. They are now the oldest of each zone in turn.

There is exactly one standby, because redis-rs and valkey-glide send a lost node's commands to any other node. With one left, they keep their order.

A member that is down says nothing of its gateway. Dropping that gateway would move its clients at each crash of a pod, and keeping it would send clients to dead machines. So the others probe it meanwhile. Without coordinators, they probe all 15.

Two guesses about libraries are left. redis-py is also shown the endpoint, since it forgets its seed. ioredis gets no standby from the endpoint: it goes back to its seed only once it has no node at all, and by its source it would have no master to scan until its next command.
That guess first went by a login in lower case, which stranded redis-rb. ioredis names the connection on which it loads maps, even in 5.6, so it now goes by that.

## What it gives up

- All clients at one address, as behind a NAT, share one gateway, and `ebb rebalance` can't part them. A client whose address differs for each node is shown different maps.
- A client that loads maps on a timer moves by itself, with no hand-over, when its gateway comes back or a cluster of under 15 members grows. A write that it hasn't awaited can then be overtaken.
  Four such ioredis clients moved with none of 123,000 replies out of order. With their shard stalled just then, 7,579 and 6,519 were, in two runs (`reloading_client_moves_by_itself`). That [has since been fixed](order-across-gateways.md). It was new for ioredis,
  whose one gateway used to go on naming itself. The old gateway could introduce such an address to the new one, as in a hand-over, but it can't tell when the client will move, and so how long the new one must wait.
  Two ways round that were thought through, and not built. The new gateway does know when the client moves, so it could hold a connection's first request and ask the old one to finish what it has. Or a gateway could keep its clients, by telling
  their standbys all the time that it has them. That fails where two gateways have clients at one address.
- A gateway that is cut off from all other members can't tell that from their death, so it kept its clients. That [has been fixed](gateways-that-fail-their-clients.md).
- Clusters that share hosts may all choose the same 15.
- A gateway's fault meets all the keys of a few clients, where it met a few keys of all. Likewise one stalled shard now ends the rest of a redis-py pipeline, and not just one node's part.
- node-redis and redisc ignore standbys. redis-py allows 100 connections to a node.
- A blocking redis-rs pipeline of 120 MB hung at one connection's 64 MiB, which had undone an earlier attempt. Only the gateway's budget now bounds it.

The endpoint still redirects `redis-cli`, though it needn't. That keeps clients which only follow `MOVED` off the control machine.

## Event loops

One loop carries 60,000 lone writes/s, and four carry 180,000 (the table's first two rows). Spreading is not free: with fixed slots, where no gateway was short of a thread, four loops cost a quarter of the rate, and with pipelines at one gateway they cost half as much again
for each write. So a cluster had 64 connections in a loop before it used the next, which [proved wrong](load-from-one-address.md). Going by a loop's load would be better, but a load generator connects before it sends, and a busy pipeline never comes to rest so that it could move. More than four loops weren't tried.

The loops add to one budget in steps of 64 KiB, and wake each other when it passes its limit. Each keeps its own part of the limit on connections, which is sound because a crowd is spread evenly. A loop with none of a cluster's connections isn't woken for its news.
In a turn, a cluster starts about 2,048 requests at most, and its other clients come first in the next. What that gains for a quiet neighbour was not measured.

## Clients with no name

gateway.md says that clients which resend after a timeout all give their names. Jedis 4, go-redis 8, redis-rb 4 and redis-py with two options don't, and in a stall of 7 s they counted one `INCR` up to four times. Nothing tells them from `redis-cli`, so all get the shortest wait,
1.8 s. The price is `UNCERTAIN` in a slow failover, for clients that would have waited. They can say so with `CLIENT NO-TIMEOUT ON`.
