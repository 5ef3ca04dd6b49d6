# Moving clients by facts, not guesses

## The problem

[Pilots and barriers](order-across-gateways.md) guess what a client will send again, and when. Fifteen scripts showed that a wrong guess left a key with an earlier value.
With idle clients, `ONCE` and nameless libraries added, `generators/hand_overs` reordered a write in 22 of 182 moves.

## The rules

1. **A redirect needs a ticket.** Each gateway notes when a caller, which is an address and a library's name, last used each key. Before the old gateway says `MOVED`, it asks the successor, which says no if the caller has used those keys
   there since the move began. A later request on the keys voids the ticket. Either way the client gets `UNCERTAIN not run`.
2. **One gateway serves a client.** A gateway that isn't the client's own first asks that one whether it serves the caller, and then redirects by rule 1.
3. **A notice waits** until the successor has acknowledged the hand-over, or until the connection is sealed and has nothing under way.
4. **A pool's silent connection isn't closed,** since a pipeline may have taken it, and would be sent again with no ticket. A rebalance goes on redirecting an address for as long as it has one.
5. **A map has no node that its client would misuse.** ioredis and node-redis get no standby, and a client that says `READONLY` gets replicas for one slot only.

Where a ticket can't prove the order, [a fence](fences.md) refuses whatever could be the redirected request.

## Options

| Option | Verdict |
| --- | --- |
| Delete pilots and barriers, and give each client a tenure at one gateway | The first design. Not built: pilots spare busy clients errors, and release 0.4.0 needs them in an upgrade. So there are two layers, which is more code than one |
| Always redirect, and let the successor refuse | An equal call can take the refusal. Kept only for a client that is still sending to the old gateway 500 ms after a refusal |
| One letter for each request | Not built. Replies are reserved instead, and one letter covers all that has been parsed |
| A Bloom filter of times, with 131,072 cells | It refused 1 of 24 innocent pipelines. A set-associative cache of 2 MiB refused none |
| Every later request waits a second for a ticket | valkey-glide's resend was behind the waiting request on its one connection, and all its calls timed out for over 20 s. Such a connection now voids the ticket at once |
| Redirect ioredis to the main port if a late pilot has waited 2 s | The simulator's seed 7 reordered it, since equal pilots take turns. Kept only for a silent successor |
| Only take ioredis's standby away | Idle clients still lost their order, since they kept their former gateway, and those of their neighbours. Now they are shown only their own, which closes the connection |

## Counts

These are moves of one client in `generators/hand_overs`, with debug builds at a load of 70 to 190 on 32 cores. The first attempt missed the goal of 1,000 with no wrong order.

| Run | Moves | With a wrong order | With a failed write |
| --- | --- | --- | --- |
| Before, 13 kinds of client | 182 | 22 | Of 14 each: node-redis with RESP2 12, and nameless redis-py, asyncio and node-redis 3 |
| After, five kinds | 70 | 0 | Of 14 each: redis-rs 5, nameless ioredis 3, ioredis 2, ioredis 5.6 one, and redis-py none |
| After, 13 kinds, seeds 1 to 3 | 559 | 4 | Not counted, since each run ended early |

All four were streams that began after an idle move: three of node-redis with RESP2, and one of redis-rs. They weren't traced. Their calls are equal, so one may have passed for a redirected one.
Those runs made no final check for doubled writes. Seed 1 ended when a maintenance was refused, seed 2 when three scans took over 20 s, and seed 3 when valkey-glide timed out for 20 s after an idle move.
The run before tickets had no such stall, so they may still be its cause.

[The reorders](bugs/waking-stream-swaps-equal-writes.md) and [the stall](bugs/second-redirect-hangs-glide.md) were then mended. Seeds 1 to 3 made 1,092 moves at a load of up to 280. None doubled a write, and [one reordered a pipeline](bugs/split-pipeline-takes-its-own-ticket.md).
Eleven times some of the slowest workers took over 20 s to finish a batch, which also fails the generator.

With that narrowed, seeds 4 to 10 made 1,027 moves at a load of 90 to 160. None doubled a write, and **one reordered a pipeline, so the goal still isn't met.**
It was redis-py with RESP2, waking after a rebalance. It wasn't captured, and fits what is left of that bug. Four runs had a slow stream in Node.js, and one ended early when a maintenance was refused.

| Client, of 79 moves each | With a failed write | With a failed scan | With repeated keys |
| --- | --- | --- | --- |
| redis-py | 20 | 1 | 0 |
| asyncio | 0 | 1 | 0 |
| ioredis | 29 | 1 | 0 |
| node-redis | 0 | 45 | 0 |
| redis-rs | 18 | 0 | 0 |
| valkey-glide | 23 | 9 | 27 |
| redis-py/nameless | 10 | 14 | 0 |
| asyncio/nameless | 8 | 7 | 0 |
| ioredis/nameless | 33 | 0 | 0 |
| node-redis/nameless | 4 | 43 | 0 |
| redis-py/resp2 | 2 | 3 | 0 |
| node-redis/resp2 | 70 | 69 | 0 |
| ioredis-5 | 24 | 2 | 0 |

[Split pipelines](bugs/split-pipeline-takes-its-own-ticket.md), [scattered calls](bugs/waking-redis-rs-swaps-equal-calls.md) and [redis-rs's pilot](bugs/rebalance-reorders-redis-rs.md) were then mended. Seeds 9 and 11 to 15 made 1,092 moves at a load of up to 320, of which 272 had a failed write.
None doubled a write, and **[one reordered a stream](bugs/slow-move-reorders-equal-calls.md), so the goal was missed again.** [One scan](bugs/waking-asyncio-scans-twice.md) was wrong, valkey-glide stalled in one run, and every run had workers that took over 20 s.

## Cost

- Neighbours cost each other errors. A client that wakes after a move is refused if another at its address, with its library, has used the key since. Blocking redis-py [is spared](bugs/neighbours-cost-idle-redis-py-its-calls.md) after a seal.
  Both gateways get the same bytes from those two clients as from one whose pipeline was split.
- ioredis's `ONCE` and `DELIFEQ` can be refused in a hand-over. So can calls of valkey-glide and redis-rs until they load a map, if their gateway was switched off.
- ioredis depends on the addresses that it was given whenever its gateway dies. Before, that held only until its first move.
- An isolated gateway loses ioredis after about 24 s, where release 0.4.0 took 13.
- A request takes a hash and a cache line for each key, and a cluster in use 2 MiB at its gateway. Neither was timed.

## What is left

These rules left nine kinds of move unproved: equal calls at a main port, redirects that arrive in parts, a silent successor, a late connection, a restarted successor, a spare node, a paced pipeline, a broken connection, and valkey-glide's scans.
[Fences](fences.md) says what became of each.
