# Handing clients over, and sealing a gateway

**The problem.** No client left a gateway by itself, so switching off a retired or patched host was a gateway's death, and default clients doubled writes.
[An earlier attempt](bugs/retired-hosts-double-writes.md) redirected at once, and did harm with every gateway alive.

All runs below are of `regressions/generators/hand_overs.py`, with debug builds on loopback, on 32 cores with a load of 30 to 85. A *move* is one client process in one hand-over. All clients had one address,
so each waited for the slowest.

## The steps

| Step | Without it |
| --- | --- |
| Leave the maps, and wait for another gateway | Retiring every host of a cluster would cut its clients off |
| Introduce the client to the gateways of its next map | See below |
| Push `SMIGRATED`, and serve on for up to 1 s | node-redis's pipelines don't follow `MOVED` (from its source) |
| Seal a connection only at a silence, with its replies kept back | A pipeline that is redirected in part runs twice. The simulator shows it at seed 2 |
| Redirect only when all of an address's connections have had their replies | A client closes a busy connection, and resends (seed 7) |
| The successor holds a notified client's first request until the old gateway is done | A new request overtakes an old one (seed 0) |
| Refuse what is left after 3.25 s | One open `MULTI` would hold up a retirement |
| Close sealed connections that are idle | They would hang once the machine is off |

**Introductions.** A fixed wait at the successor would cost every new connection, and still lose to a stall. So the old gateway says when it is done. The members' view can't carry that, since an emptied host has no member,
so it goes to the clients' port, signed with the peer key. The same word keeps the old gateway in redis-py's and ioredis's map as a replica, where a scan can end. At first the old gateway didn't tell itself, and ioredis closed it under a scan.

**Stream or slow pipeline.** Two histories give the same bytes: a client that sends a request each 20 ms and follows each redirect, and one that paces a single pipeline so. The gateway takes it for a stream if it has paused between requests four times in a row,
and has declared some library. Otherwise it refuses, which doubles nothing. A library that paces a pipeline by whole requests for over 0.6 s can still be redirected in part.

## Streams

[Pilots and barriers](order-across-gateways.md) have since replaced these rules, and closed what this section calls open.

Lone writes, pipelines and transactions were right in every run. Streams, which send a write each 4 ms and await none, were not. These count moves that reordered one:

| Rule | ioredis | redis-rs |
| --- | --- | --- |
| `MOVED` as requests are parsed | 10 of 16 | Not run |
| The first redirects leave together, just after a request has come | 12 of 66 | Not run |
| And not while some wait behind a page of a scan | 0 of 40 | 8 of 40 |
| The same with `ASK` for 400 ms ([patch](../experiments/hand-over/README.md)) | 0 of 40 | 5 of 40 |
| One `ASK` for a lone request, and `MOVED` 250 ms later | 0 of 40 | 0 of 40, but 11 of 30 at a load of 86 |
| The same for any short send | 0 of 225 | 68 of 225 |
| One `ASK`, then 12 each 10 ms until it has caught up, then `MOVED` (kept) | 0 of 52 | 2 of 52 |

redis-rs opens a connection for each request that is redirected to a node which it doesn't know. That was taken for the whole cause, and one quiet run seemed to confirm it. Two more rules were built on that guess, and gained nothing.
The late requests came in reverse order, a few at a time, which points to Tokio putting tasks off once their budget is spent. That wasn't confirmed by a trace, but pacing helped as it predicts.

**It is still open.** A client that stands still reads several lots at once. And a request that is on its way when the first `MOVED` leaves can be overtaken by the next, which a longer round trip makes likelier. No slow link was tried.
One idea is left: let a single `MOVED` serve as a notice, run the rest at the old gateway, and have the successor wait, as it does after `SMIGRATED`.

### What a trace of redis-rs showed

Six redis-rs streams ran under `strace` through 8 hand-overs. All six lost their order in two of those, and none in the other six, so this cause was no race. In both, the client's connection to its standby had been closed earlier,
which it doesn't notice in RESP2. Its `ASKING` fails there, so by its source it puts the request to sleep for over a second. It loads a map meanwhile, and about 250 later writes go first.

| Before the hand-over | Clients that lost their order |
| --- | --- |
| Nothing | 0 of 4 |
| `ebb rebalance` took them from their standby, and closed their idle connections there | 4 of 4 |
| The same, now that a rebalance leaves a redirected connection open | 0 of 4 |
| The standby restarted (`restarted_standby_reorders_a_stream`) | 4 of 4 |
| The same with `protocol=resp3` | 0 of 4 |

The restart is open: the old gateway can't see the client's other connections. It isn't the only cause either. At a load of 100, one stream with sound connections had 6 replies out of place. Its trace has a write that went to the old gateway
11 ms after the first `MOVED` had been read, but which write was overtaken wasn't established.

### With a second fault

One run of each, with five default clients sending lone writes, pipelines and transactions.

| During the maintenance | Result |
| --- | --- |
| It is ended after 0.3 to 1.2 s, seven times; every pod is deleted; four members of five freeze for 2.5 s; it rolls over every host | No client noticed |
| The store is lost, or put back from before it, and then the gateway and its host restart | The seal held |
| The successor's host dies after 0.3 or 0.9 s | As at any gateway's death: node-redis gave errors, and one lone write doubled. All went on within 7 s |
| The gateway reaches only clients and the orchestrator | Its clients had failed until then, and now moved. The seal took 9 s, as it waited for writes that were under way |

## Counts

The long run had 75 hand-overs of 18 processes, which is 225 moves for each client. It was made before the last rule for streams. No write counted twice.

| Client | Reordered | Moves with an error |
| --- | --- | --- |
| redis-py 8.2.1, blocking and asyncio | 0 | 0 |
| ioredis 6.2 | 0 | 6, all scans, in two hand-overs. By their times, the host went off before those had ended |
| node-redis 6.4 | 0 | 51, all scans |
| redis-rs 1.8.6 | 68, all streams | 0 |
| valkey-glide 2.7 | 0 | About 16, nearly all timeouts |

With the last rule, 54 more moves of each client doubled nothing. redis-rs reordered a stream in 2, and scans failed in 8 of ioredis's and 4 of node-redis's. Pacing moves ioredis later, so those seals took 3.6 to 3.8 s, and
its failed scans were probably cut by the switch-off. An error was judged better than a wrong order.

node-redis ties a scan to its node, and fails it when that leaves. So the notice waits up to 650 ms for a last page, which took failures from 8 of 16 moves to 2 of 45 when scans were short. It gained nothing until unused connections were told last,
since the library's second connection got the notice at once. A longer scan still fails, and so does one that begins while the client connects to the successor.

An idle redis-py client may begin a scan at the sealed gateway, and load a map without it before the second page. `retire_breaks_scans_and_transactions` failed with that `KeyError` in one run of three.
So a scan that begins there, on a new connection that takes notices, gets the connection closed. The client then begins again at the successor.

After a seal and a power cut, an idle client's next call took 0.1 s or less with ioredis, node-redis and redis-rs. It took 5.1 s with redis-py, which first tries to connect, and valkey-glide timed out.

## The seal

The orchestrator orders and lifts seals, so that one clock decides. Each has an id, or a late report would vouch for the next. A gateway opens only if the store shows that it knows of the seal, so a lost store lifts none.
A host has restarted if its agent starts and finds no gateway. The kernel's boot id would miss containers and `ebb up`, and a process id can repeat.

A retired host that is out of touch, or can't write its seal, is never `safeToStop`. It holds up `converged` for 8 s at most, or the retirement of a dead machine would never end. So a gateway that was cut off from the orchestrator alone
could still start writes in a cluster that had converged.

The orchestrator can't tell such a host from a dead one, but the coordinators can, while its member is up. So that member now stays drained, and isn't removed, until the seal is known or the member goes down.
Having members refuse the gateway would have stranded its clients, and telling it through the map needs a new message. A host with no member leaves no such evidence, and `status` only warns of it.

## Cost

Outside a hand-over a request costs a few more branches, and no call to the kernel. That wasn't timed. A seal costs one synced file, and a gateway writes to the store when its count of connections changes by an eighth, or each 15 s for less.
A retirement now ends only after its seal, which runs beside the drain. That took 1.3 to 3.9 s with up to 18 busy clients, and 3.6 s with clients that never finish.
