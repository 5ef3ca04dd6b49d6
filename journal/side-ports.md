# Several nodes for redis-py, on one gateway

## The problem

Once a client was shown [one node](one-gateway-a-client.md), default redis-py failed every call beyond 100 at once, which is its limit of connections to a node (`asyncio_tasks_outnumber_connections`). And the clients at one address
could only move together, so after a growth from 5 members to 15 and `ebb rebalance`, the new hosts took no request (`growth_leaves_one_address_on_an_old_gateway`).

## More nodes

Only the last was built.

| Option | Verdict |
| --- | --- |
| `?max_connections` in the URL that `ebb endpoint` prints | Every other client and script would have to parse it |
| Other spellings of the gateway's address | It can't tell them apart, so a scan would repeat each key |
| Several gateways, with fixed slots at a second port | Each gateway's fault would meet every client, in the middle of pipelines that it resends |
| More ports of one gateway, of which one scans everything | A scan for a hash tag, sent to that tag's node, would silently find nothing |
| **Ten ports of one gateway, each with a tenth of the slots for ever** | A map of any age scans right, and a fault still meets a pipeline as a whole |

Other gateways must know those ports. A field in the map would have gone through members and coordinators, so the main port's number says it: a multiple of 32 has the next 30.

## Telling clients at one address apart

The ports are there three times, and the endpoint at first dealt new clients into the three groups. A client's map names only its group's ports, so every node knows the group, and ranks gateways by it too.
That works only for a library that forgets its seed, so the others still share one gateway for each address. redis-py with `dynamic_startup_nodes=False` changes its ports with each map.

Dealing only as many groups as the cluster then used seemed tidier. But clients that connected to 5 members were all in one, and the new hosts took 0 of 19,530 requests.

**Dealing was withdrawn, since it gave wrong answers.** With `dynamic_startup_nodes=False`, a map that another thread loaded sent the end of a pipeline to another port: 10 of 40 pipelines lost their order, with a load
each 20 ms (`static_seed_splits_a_pipeline`). A scan that was open failed too. Remembering the group for each connection was built, and gained nothing: the blocking client connects anew for each map, and so looks exactly like a new client.
Every client that starts at a main port is now in the first group, so `ebb rebalance` again can't part the clients at one address. The other twenty ports are still bound, and should go or be given a use.

## Scans in a hand-over

redis-py takes its pages from the ten ports in turn, and asks only for the first again if it fails. A sealed gateway closed each connection that had been unused for a second, which became ten times as easy. The asyncio client
notices that only when its loop runs, so a busy one sent its next page into a closed connection (`seal_closes_a_scans_connections`). A pool's connections now stay open while any from their address has had a page within 5 s.
A scan that outlasts the seal still fails when the host goes off. A rebalance closes them as before: with them spared, one run of two left the old host with the most connections.

Of 40 clusters on four hosts of one machine, one gateway got no block. It redirected redis-py to its successor's main port, which the client added to that gateway's ten, and then it scanned and counted every key twice.
Such a redirect now names the slot's side port (`redirect_adds_a_main_port`).

## Results and costs

One run each, with debug builds on a busy machine.

| | Before | After |
| --- | --- | --- |
| 300 reads at once | Fail beyond 100 | None fails |
| Requests at new hosts after `ebb rebalance`, from four clients at one address | None | 784 of 1,737, while clients were dealt |
| An idle client's next call after its sealed gateway lost power, blocking and asyncio | 5.1 s | 10.1 and 25.3 s with one standby for each port; 5.1 and 5.3 s with three (kept) |

redis-py asks its nodes for a map in random order, and each port of a dead machine costs it 5 s. With three standbys, 9 of the 39 that it may ask are dead, so about one such client in four still waits longer than before.

A process that makes one call at a time now has ten connections, a pipeline is ten sends, and `dbsize()` with no target counts a tenth, as it counts one node of Redis. A gateway takes 31 ports and descriptors for each cluster. None of that was timed.

## Saying who has them

A port's number was the wrong way to say it. An earlier release could have given a gateway a multiple of 32, and a narrow range has no other port to move to (`upgrade_swaps_gateway_ports`, `upgrade_leaves_members_without_ports`).
A gateway now says so with its address, through its member and the coordinators, which took a dozen lines. The endpoint has one port again. It was ten of the 40 nodes that redis-py may ask for a map, so a dead gateway is now 10 of 31.

A rebalance now spares a scan's connections too, and lasts until it can close them, for 15 s at most.

**The clients at one address still move together.** One more way was worked out, and not built. Only a client that forgets its seed asks a side port for a map, so a rebalance could deal those into groups without harming the others.
That would part only redis-py's clients, only once, and in two. And a gateway can't tell which connections are one client's, so it couldn't tell where to redirect one, or whom to introduce it to.
