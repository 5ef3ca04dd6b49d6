# Keeping a client's order when it changes its gateway

This replaces the rules for streams in [hand-over.md](hand-over.md).

## The problem

Three scripts showed writes out of order with every connection sound. All need a client that sends a key's next write before the last is answered.

| Script | Cause | Before | After |
| --- | --- | --- | --- |
| `reloading_client_moves_by_itself` | The client loads a map, and its new gateway runs writes while the old one still has earlier ones | 7,579 of 123,000 replies wrong | 0 of 124,680 |
| `restarted_standby_reorders_a_stream` | redis-rs follows a redirect over a dead connection, and puts that request to sleep | 4 of 4 clients | 0 of 4 |
| `generators/hand_overs` | A request is on its way to the old gateway when the first `MOVED` leaves, and the next goes straight to the new one | 2 of 52 moves of redis-rs | See [the counts](#counts) |

Seven earlier rules for pacing `ASK` and `MOVED` had narrowed the third race, and could not close it. In the simulator, streams were excused from the check of order. They no longer are.

## One rule

**A request waits until the gateways from which its client may have come have ended what they had from it.** The new gateway asks for a *barrier*. The old one reads each of that client's sockets dry, waits for
those requests, and answers. A client is an address and a library's name, which is all that its connections share.

| Whom to ask | Verdict |
| --- | --- |
| All 15 gateways, at each connection's first write | Rejected on paper: one frozen gateway would hold up every new connection in the cluster |
| Nobody: a gateway keeps its clients in all maps | Rejected on paper: it fails where two gateways have clients at one address |
| Those that say that they serve an address which belongs elsewhere | Right, except while a change is still spreading |
| **Those, and for 3 s after a change the address's former gateway** | Kept. Where all clients are at their own gateways, nothing is sent |

A connection asks at its first request, after half a second of silence, and for each read during a hand-over, since a client may then move one slot at a time. A request that is still behind at the end of its
patience gets `UNCERTAIN not run`. A gateway counts as dead if it refuses a connection, or has said nothing for 5 s.

## Redirect only one send

The barrier can't help a request that was redirected, since that reaches the new gateway behind a later one. So the hand-over now makes the client move by itself: it redirects one send, the *pilot*, at which the client loads a map.
The new gateway knows the pilot by its digests, and runs it at once. The old one then runs everything else that it is sent. That the pilot came also proves that it was no part of a longer pipeline. If a long one doesn't come within a second, the rest is redirected, as before.

| Option | Verdict |
| --- | --- |
| Redirect all, and have the new gateway sort them by their digests | Two equal `INCR`s can't be told apart, so their replies could still change places |
| Run the pilot at the old gateway, and pass its reply on | `MOVED` would no longer mean that nothing ran |
| `MOVED` to the same gateway | Right for redis-rs, by its source. ioredis 6.2 closes the connection |

All three were rejected on paper. redis-rs needed one new fact about a library: its pilot is a single request, and goes to the last gateway of its ranking, to which it has no connection that could be dead. That replaces the paced `ASK`s and the timed burst.

## What went wrong on the way

- In the simulator, 13 of 100 seeds doubled a slow pipeline. That client resends everything at the first `MOVED`, so its pilot came, and the old gateway ran the rest too. Nothing now runs behind a pilot once the client has closed the connection.
- `ebb rebalance` reordered 7 of 20 moves of redis-rs. A trace of the letters showed that the gateway which got the pilot was being rebalanced too, and sent it on. A pilot now runs at any gateway that isn't being sealed.
- One ioredis pilot in 45 never ended. It had grown by a second read while it waited for earlier replies, and its second request never came next. A pilot now ends with its own read.
- At a load of 120, `retired_hosts_split_a_pipeline` left 200 keys on an earlier value. By its source, redis-py takes a connection when it begins to split a pipeline, and another thread can change the map before it ends. Its first part was then
  redirected if it came over 0.4 s after the notice. A pool's connection that is open and silent is now waited for, for 2 s. So an idle redis-py client lengthens a hand-over to that. Of six copies at once, five failed before, and none after, at a load of 75 to 90.

## Counts

`generators/hand_overs` made 168 hand-overs of one process of each client, with [side ports](side-ports.md), in four runs at a load of 75 to 200 on 32 cores. No write counted twice. The table counts hand-overs.

| Client | Reordered | With an error |
| --- | --- | --- |
| Blocking redis-py, redis-rs | 0 | 0 |
| Asyncio redis-py | 0 | 16, all scans. By their times, about half met the switch-off. The rest weren't traced. Before side ports it was 1 of 43 |
| ioredis | **1** | 2, both scans |
| node-redis | 0 | 19, all scans |
| valkey-glide | 0 | About 7, which were timeouts where they were looked at |

In the one case, a single write ran after the next 16 of its key, and the other seven keys were right. That client was taking about 20 ms for each turn of its event loop. No trace was being kept, but [stalls](#stalls) give the same pattern every time.

Five other runs ended early, because ioredis's stream took over 20 s for its 1,000 writes. Three of the four above therefore waited up to 120 s for it, and it always went on.

## Stalls

A write that is sent after the pilot, and before the client has read the pilot's `MOVED`, is alone at the old gateway. ioredis keeps one array for a range's slots, so that `MOVED` moves all of them at once. Any timer that then
had the straggler redirected put it behind everything since. `stalls_reorder_a_moving_stream` stops one process at that moment. The table counts replies out of order in one run of each, of about 1,000.

| Who is stopped | The timer that ran out | Before | After |
| --- | --- | --- | --- |
| Nobody | | 0 | 0 |
| The client for 2 s, before its pilot | 1 s until an unused connection is closed | 3 | 0 |
| The client for 0.45 s, then the old gateway for 0.3 s | 300 ms of silence, taken to mean that it had moved | 7 | 0 |
| The same for 1.2 s | 1 s for the pilot to come | 8 | 0 |
| The old gateway, or the new one, for 1.3 s | The same | 35, 29 | 0 |
| Those for 3.8 and 3.5 s | Also the cut-off at 3.25 s | 98, 28 | 0, and one `UNCERTAIN not run` |

The first guess was that stragglers came while the client loaded its map. A test built on that passed without any fix, which led to the shared array.

**The rule now: a connection that has had its pilot gets no second redirect while its client may be moving.** Its requests run at the old gateway until the cut-off, and are refused after it. Silence ends nothing. Only a client that has
gone on sending for 1.5 s, with each pause counted as 50 ms at most, is taken to be loading no map. That is for ioredis, node-redis and redis-rs, which are known to load one at a redirect. Others keep the short timers, since they might
never move, and would get errors. The price: a host with a busy ioredis client is safe to stop only after the cut-off, at about 3.6 s where it was 2.1 to 2.5 s. A read outside a hand-over costs one more branch.

## A notice amid a pipeline

Blocking redis-py 8.2 routes a pipeline one command at a time, and takes a node's connection at its first command for that node. If the map changes meanwhile, the start goes to the old gateway and the end to the new one.
The start is then redirected, or finds its connection closed, and is resent after the end has run. This was thought to need a second thread and 2 s of routing. It needed neither: taking a connection handles any notice that waits on it.

**A pool's notice is now held until a request comes, and leaves ahead of the reply.** By then that pipeline has been routed whole. The stages and barriers still count from when it was due, and a request pays one more branch.
One run of each, with debug builds on a busy machine:

| Script and case | Before | After |
| --- | --- | --- |
| `waking_client_splits_a_pipeline`: one thread, idle when the hand-over began | 9 of 24 reordered | 0 |
| `waking_client_beside_a_scan`: the same, with its connections kept open | 16 of 24 | 0 |
| `notice_splits_a_pipeline`: a second thread, and routing that outlasts the 2 s, before or after the seal | Both reordered | Both |
| The same: two threads wake after the seal, and one is redirected while the other routes | Not run | Reordered |

The last two are an open bug, and no limit of every server. Up to the late send, the old gateway sees the same in two histories: one process whose other thread has moved, and two processes at one address, of which
one has moved and the other has just woken. The first needs a refusal and the second a redirect. But by the library's source a gateway could provoke a difference. None of these was built.

| Option | Verdict |
| --- | --- |
| Refuse late sends once any connection from that address has followed a notice | An idle client beside a busy one would get errors |
| Answer a silent connection in advance with `UNCERTAIN not run`, and leave it open | An idle 8.2 client discards it as dirty, and a pipeline that had taken it fails. That rests on one version's check, and misses connections made after the seal |
| Hold the replies behind the notice, and refuse unless a map is then loaded | A client that has handled that notice loads none. But it may ask any node, and a neighbour's load looks the same |

Only with the old machine off is nothing left to try. The successor gets the pipeline's end, and then its start as lone commands, exactly as from a client that meant that order.

## What is left

The third and fifth have since been [provoked and mended](what-a-move-leaves-behind.md).

- A pipeline of a shared redis-py client can still be [split](#a-notice-amid-a-pipeline).
- A request that is still in the network, or in a gateway that has been frozen for over 5 s, can be overtaken. To the new gateway that looks exactly like a client which sent nothing, or a gateway which died.
- A pilot of over 64 requests that doesn't come within a second, with another long send behind it. In one history those are a pipeline that the network cut between two requests, whose client resends nothing until it has every redirect.
  In the other they are two bursts, and somebody stood still. The bytes are the same, and the rest is redirected unless the connection was seen to be a stream. Refusing it would keep the order, and fail healthy pipelines.
  The same goes for a send of redis-rs with several requests, after 300 ms. Neither was provoked.
- A client that stands still from before its pilot until the cut-off looks like an idle one, and its connection is closed.
- By the source, a client that loads a map on a timer while its pilot is on the way can overtake that. It wasn't provoked.
- node-redis ties a scan to its node, and fails it when that node leaves its map. No reply avoids that but a false last page, which would make another library miss keys silently.

## Cost

A library's request costs one more comparison of times. Its first, and any after a silence, take a lock and rank 15 gateways. Nameless clients pay one branch. None of that was timed.
With a load of 60 on 32 cores, a host with six busy clients was safe to stop in 2.1 to 2.5 s, where the paced redirects had taken 3.6 to 3.8 s.
