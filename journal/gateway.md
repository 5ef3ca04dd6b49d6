# A gateway on each host

[exactly-once.md](exactly-once.md) and [pipeline-order.md](pipeline-order.md) cover the rule by which a write counts once. This entry
covers the process around it. It replaces the mechanisms in [stock-clients.md](stock-clients.md). Its maps and scans have
since been replaced by [one gateway for each client](one-gateway-a-client.md).

## The problem

Five mechanisms kept a client connected: a byte relay at the endpoint, a proxy with receipts among the users' keys, ports that queued
for the next pod, ports that relayed after a removal, and sockets passed from a leaver to its agent. None covered a killed pod, so stock
clients doubled writes. All the relays led to one process, which dialled members once for each client. On 90 machines with 26,000
connections, deleting every pod left it with 15,600 half-open dials, and the shrink took 852 s instead of 84. No port had a limit:
4,200 idle connections made members exit.

## What it came to

| | Before | With gateways |
| --- | --- | --- |
| Default redis-py through deletions of every pod | 29,236 acknowledged, 29,254 stored | 14,367 and 14,367, no error |
| 26,000 connections on separate machines, a 2-core control machine, every pod deleted with new addresses | Never converged unaided (90 machines) | 7.3 s, longest stall 0.78 s, none of 921,575 writes uncertain, slowest `status` 0.14 s (30 machines) |
| One machine, 15 members to 9, 2,000 connections each, the same deletion | A survivor exited | 2,023 descriptors and 18 MiB in the fullest gateway, 115 descriptors in a member, longest write 0.24 s |
| 4,200 idle connections to each port, 4,096 descriptors | Members exited | None died, and 67 of 67 new clients wrote |

In an earlier run of the third row, at a load average of 60, both load generators wrote nothing for 12.5 s, while two other clients
never waited over 0.3 s. It was probably their own dialling of 30,000 connections, which took 0.9 s in the next run, but that run kept no timeline.

## What the hop costs

`experiments/gateway/cost.py`, on a quiet 8-core virtual machine that also ran the load, with 15 members on 15 hosts and homes in memory.
Each cell has two runs, in microseconds of processor time for a write over all processes, with the gateways' part in brackets.

| Load | No gateway | No spacing of turns | A turn is 1/8 of the wait (chosen) | 1/3 |
| --- | --- | --- | --- | --- |
| 64 clients | 231, 221 | 260 (67), 211 (54) | 272 (68), 198 (48) | 243 (58), 230 (55) |
| 512 clients | 101, 104 | 121 (37), 110 (35) | 137 (40), 131 (38) | 118 (31), 121 (32) |
| 30,000/s over 300 connections a node | 143, 146 | 174 (47), 180 (47) | 184 (48), 174 (43) | 174 (43), 176 (45) |
| 64 clients, 16 in a pipeline | 45, 47 | 68 (18), 69 (18) | 63 (15), 63 (15) | 65 (14), 66 (14) |
| The same, in thousands of writes a second | 119, 116 | 87, 87 | 96, 97 | 85, 91 |

The aim was no more than before, and half if batching allowed. **That is missed: a write costs 24 to 37% more**, except with 64 clients,
where the runs overlap. The guess was that a member would save more in wake-ups than its gateway adds. With one member on a host, a gateway sees 2,000 to 3,000
requests a second, so it has almost nothing to batch unless it waits for a millisecond. The member's cost is mostly its replication to
a dozen peers, and it already naps. Three quarters of the gateway's time is in the kernel, so its own code has about 10 µs to give at most.

Spacing the turns gains 10% for pipelines and nothing that shows above the noise for single requests. The longer turn saves a little more in the
gateway, but can add a third to every request's time. [cost-of-a-write.md](cost-of-a-write.md#with-gateways) has what was done about it.

One client's p50 was 0.87 and 1.44 ms without a gateway, and 0.64 to 1.42 ms in six runs with one, so that machine can't resolve the
allowed 0.2 ms. The quiet machine of the next section can: the hop adds 0.14 ms.

Idle, 15 gateways for 40 clusters of 5 took 0.24 of a core together, beside the members' 1.2, and 13 MiB each at most. For one cluster of 250 they
took 0.14. Those are polls of the map and check-ins.

## The alternative: clients stay on the members

The agent would hold a copy of each socket, and the member would keep each connection's requests and outcomes in memory that outlives
it, for its successor to take up. `experiments/gateway/clients-on-members.patch` builds what that costs while nothing fails: a mapped file for
each connection, which gets every byte received, a record as each request starts, and each reply. Passing the sockets, which is paid once for a connection,
and the successor's side are not built. It needs no receipts in the log and no further system call.

Both designs on the same base, before turns were spaced, on 32 quiet cores with homes in memory, three alternating runs each:

| Load | Clients on members | Gateways |
| --- | --- | --- |
| One client, p50 | 0.43, 0.40, 0.42 ms | 0.55, 0.56, 0.57 ms |
| 512 clients, thousands of writes a second | 264, 243, 236 | 185, 197, 158 |
| The same, µs a write | 62, 65, 65 | 94, 92, 99 |
| 100,000/s over 100 connections a node, p50 | 1.85, 1.76, 1.79 ms | 5.95, 2.40, 7.23 ms |
| The same, µs a write | 115, 111, 109 | 120, 145, 109 |
| 64 clients with 16 in a pipeline, thousands a second | 521, 533, 485 | 217, 299, 211 |
| The same, µs a write | 31, 30, 32 | 67, 56, 66 |

The first and third runs with gateways had several times the stolen time of the others, so the second is the fairest. Even by that one the
alternative is clearly cheaper: gateways take 30 to 45% more processor time for single requests and 80% more for pipelines, whose peak rate falls by 40%.
A profile of the pipelined load is flat. No function of the gateway's has 1% of the time, and most of its share is the kernel's.

Gateways are kept for what the alternative can't promise. This table is reasoning, not measurement:

| Event | Clients on members |
| --- | --- |
| A pod is killed and comes back at once | It works, if the successor can tell whether each noted log position survived. The map records that for one epoch change only, so after two the answer is `UNCERTAIN` |
| A member is frozen, or stays down for 5 s | Nobody answers its sockets, though its shards have long moved. redis-py times out and sends the write again, which can double it |
| A primary moves under a pipeline | The member must redirect part of it, which ioredis and redis-rs fail, or carry it, which needs receipts again in case either end dies |
| A member is removed, or gets a new address | Something must go on answering its sockets and its port, with a map and a way to carry pipelines. That is a gateway, or the old relays |
| A crowd | It shares the member's descriptors and its one thread with replication, and each connection takes a second descriptor in the agent |

So the alternative covers one of the events, and needs most of a gateway beside it for the rest. If pipelined throughput comes to matter more, the
way to it is an opt-in login that is shown the members' own ports and served on their main threads, with no promise that a write counts once.

## Where the pipelined cost goes

A proxy should need about 2 µs for a pipelined request, and the gateway took 17 to 20. The guess was allocations or the second parse. Counting the
times that each thread was scheduled showed that it is the size of the batches. These are single runs on a heavily loaded 32-core machine:

| Load | Writes for each wake-up of a gateway | µs a write in the gateway | In the member's main thread |
| --- | --- | --- | --- |
| `redis-benchmark -P 256 -c 30` | 158 | 2.0 | 10 |
| `redis-benchmark -P 16 -c 60` | 15, 16 | 5.6, 5.4 | 23, 20 |
| `ebb bench --clients 64 --pipeline 16` | 4.1, 4.4 | 19, 16 | 43, 37 |

That fits 2 µs a request and 55 to 70 µs a wake-up, with its system calls. `ebb bench` sends a new request for each reply, to whichever node has its key,
so a gateway sees a trickle and not batches of 16. No work on the code for each request can gain more than those 2 µs.

`experiments/gateway/gather-replies.patch` holds the first replies to a pipeline for up to 1 ms, until the rest have come. In two alternating pairs of runs,
`-P 16` fell from 5.6 and 5.4 µs to 4.3 and 4.3, but the members' time fell by as much, which the patch doesn't explain. Under `ebb bench` it gave 16 and 21 against 19 and 16.
It passes the clients' tests. It is left out, since it adds delay and its gain has not been shown on a quiet machine.

## How gateways are found

| Option | Verdict |
| --- | --- |
| A port for each member, shown as the pod's address | Old ports would pile up again with each new address, and clients would keep a connection for each member |
| Addresses through the orchestrator | A dead gateway would keep its slots for as long as the orchestrator is down |
| Each gateway has a session with the coordinators' leader | It doubles the leader's sessions, and gives no map without a quorum |
| **A gateway checks in with its members, who tell the leader** | Chosen. Nothing is committed, so no stored format changes, and the same path says that a gateway has died |

A member says where its gateway is once in each session. The leader dropped that while the member's registration waited for an older process to fall silent, so after a take-over
on another machine, clients were sent to the old one until the next election. It is now kept with the registration.

A member that has just started knows no gateways, so a missing entry means "no news", and a gateway keeps what it knew. Otherwise the deletion
of every pod would empty clients' maps.

A gateway watches the orchestrator itself, as the endpoint always did, which makes the two the same program. Having the agent write a file for it
needed inotify, of which a user gets 128 instances, or polling.

A member's own port still answers Redis clients, since scripts use the address in `ebb get pods`. It runs the same gateway on a thread that starts
with the first such client, so the limits and discovery exist once.

## When to redirect

Carrying a request is always right, so `MOVED` is only a way to save a hop, and is sent only where it is safe.

| Client | What it does with `MOVED` | So |
| --- | --- | --- |
| ioredis | Fails a pipeline unless every command has the same error | Only a lone command is redirected |
| redis-benchmark | Counts it as a finished request | A client that sends a command without awaiting its login's reply is never redirected |
| redis-rs, blocking | Fails a pipeline, whose part for one node may be one command | A client that names itself redis-rs is never redirected |

The last was found by the counting test, which failed three times before the cause was known. Redirecting redis-rs only from hosts with no members would
have kept the fault in every shrink that empties a host. The price is that such clients keep an old map until they connect anew.

The two Node.js clients are never redirected either. On a `MOVED` they reload their map, and close the connection to each node that has left it. node-redis then fails what was
under way there, which the counting test saw once on a loaded machine. ioredis, by its source, waits 2 s for the replies and then sends the commands again. Keeping an emptied
host in the map for a while would only move that moment. The price is the same as for redis-rs, and such clients also stay on a retired host until they connect anew.

A gateway also waits a second before it redirects a slot that has just left, since the other gateway may not have heard yet.

## Scans

Answering for every shard ever led from an address missed no key, but gave each up to five times. Nothing in a `SCAN` tells the age of the client's map.

| Option | Verdict |
| --- | --- |
| A node's present slots | Misses a shard that moves to a node that has finished, and all that went to hosts that the map lacks |
| Those, and what left since the connection opened | The same for a client that connects to each node in its turn |
| Those, and what left in the last minutes | Repeats on a cluster that has just gone quiet, and still misses for an older map |
| **One gateway answers for everything** | Chosen. Moves no longer matter, and only a change of that gateway needs care |

It is the gateway of the live member with the lowest id, and is given slot 0 if it has no other, so that every map has it. A pattern that begins with a hash tag
is also answered by its slot's gateway, since a client may ask that one alone. One case can still miss keys: a map that is older than every member, whose scanner's
host has since got new members. The coordinators' record of who led what is no longer kept.

## Limits

Refusing new connections at a limit would let idle ones keep everybody out, and always displacing would have two busy crowds evict each other. So a stranger
displaces only strangers, and a login only a client that is idle or from a larger crowd. The victim is the worst of a sample of 32, which keeps a flood's cost constant.

A small cap on unread replies would deadlock redis-py, which sends a whole pipeline before it reads. So a gateway keeps whichever is smaller: once replies outgrow
their requests it stops running them and buffers the requests. A client that asks for 1,000 large values and reads none now holds its first window of 16.

## Left in stored data

The old proxy's receipts stay among the keys. Removing them would take a scan of every shard, for as many keys as there once were proxied writes under way.
`SCAN` still hides them.

## On a starved machine

Pinned to two cores of a machine with a load average of 270, the counting test failed once: every member was silent for seconds, and redis-py and `redis-cli` got `UNCERTAIN`
after their 4.5 s. That is the true answer to such a stall, and the alternative is redis-py's own resend. At a load average of 60 to 100 it passed on the same cores,
where a sleeping process was never more than 0.14 s late. The failed run had no such witness, so starvation is the likely cause and not a proven one.

## Writes of unknown fate that were the load generator's

On 90 machines, 31 of 15.6 million writes ended with an unknown fate though no machine died. The load generator closed a connection that had been silent for 1 s if
its slot had moved. That suited members, which might be frozen. A gateway is still working on such a request, and no stock client does it.
We first added the cause of each unknown fate to the report and kept the rule. With 15 members, 10,000 writes/s, a frozen member and then a shrink with every pod deleted,
it gave 80 unknown fates, all of them its own timeouts, at a longest stall of 1.26 s. It now waits 40 s, and the same run gives none. The price is that a frozen gateway shows as a stall
for as long as it is frozen, which is what a stock client would see. It also counted `UNCERTAIN not run` as unknown, which is a refusal.

## How long a client can be kept waiting

A client with no name got redis-py's 4.5 s, so `redis-cli` printed an error in any longer stall. But the clients that time out after more than that and then resend all
give their names, and those that time out sooner gain nothing from 4.5 s. So a client with no name now gets 30 s. A shard with too few zones still refuses it after 3.5 s, since that seldom passes.

redis-py stays at 4.5 s. Its timeout starts anew with each read from the socket, so RESP3 pushes could keep it waiting for ever. We didn't build that. Its asyncio client gives the same
name, and we could not count on it to time its reads in the same way. A write that is sent twice is worse than `UNCERTAIN`.

## Settings that were not safe

On a loaded machine, the test of the documented settings once saw redis-py apply a pipeline twice. It ignores `retry` there: after a broken connection it sends each command again by itself.
The test had passed only because the gateway was seldom back so soon. `ClusterPipeline.ERRORS_ALLOW_RETRY` turns that off, and a test now breaks the connection at just that point.

## Two processes that answer as one member

After `ebb agent --take-over`, while the old machine still ran, one gateway's requests to a quarter of the shards hung until that machine was stopped. A dial races the
map's address against the orchestrator's, and both processes pass the handshake. A link to the one that the coordinators had not let in was never given up.

Now a gateway whose link goes elsewhere than where the map has the member up keeps dialling the map's address, and swaps the link when that answers. Two simpler rules were
rejected by reasoning, not measured. Dialling only the map's address waits out a dead address after every pod has moved. Closing the link before the other process has answered
puts writes in doubt whenever the map is merely stale.

## A fault that the simulator could not see

The first shrink over real sockets never ended. A copy sent memtable rows without their rank, and the receiver worked it out from the key, which is wrong for a
receipt. The simulator's store copies rows another way.

## A gateway that is out of memory

When a gateway holds 256 MiB of requests and replies, clients with large requests take turns, callers that haven't logged in may hold 1 KiB, and clients that read nothing are
closed after 2 s. A library that has sent writes would send them again on a new connection, so it gets errors instead, and after 30 s its unread replies of over 1 KiB become `UNCERTAIN`.
The rest of a reply that it has begun to receive goes to a nameless file in the gateway's folder, up to 4 GiB in all. Libraries that would time out may take 192 MiB more,
and a large reply becomes `UNCERTAIN` at once if it could [take the gateway past 512 MiB](gateway-memory.md).
