# Ending an overload when its load ends

## The problem

After 10 s of too many cold reads, nothing was answered within a second for 45 s, though those clients had gone. A member's queue was bounded by bytes, some 55,000 small reads a link,
and nothing told it that a client had left. Large writes and scans did the same.

Every figure here is from `regressions/measures/goodput.py`, with debug builds, which are optimised, and volumes in memory. Other work kept the machine's load average between 60 and 190, and it shared the cluster's processors.
So a peak moved by a quarter within one run, and figures over 100% are that noise. Each cell is one run, unless it lists several.

## Where the queue should be

| Option | Verdict |
| --- | --- |
| In the member, with cancellations and a limit on each queue's delay | Weighed on paper. A request waits in its socket, for the disk, for room, and then for replicas, and the last can't be dropped. Each needs a detector. A refusal costs the overloaded process time, has carried its whole body there, and makes the slot's later writes `Early` |
| Refuse at the gateway while a link's oldest request is late | On paper. The signal lags, so at five times the peak the wait swings up to five times the target. It also refuses in a stall |
| **A window for each member at the gateway, and a queue in front of it** | Built. One rule covers every bottleneck. Leaving costs no message, and a refused request has never left, so it can't have run |

A window is sized by Little's law: the load when a request was sent, times 250 ms over the time that it took. Only the slowest recent answer may widen it, or cache hits would hide the cold reads' queue.
A slow disk or link is slow at any load, and would close such a window altogether. So it stays at 64 KiB unless the member says that the request *queued*.

Reads got no lifetime on the gateway's clock, since the harm comes from clients that leave long before their 30 s. A member gives back what has waited 500 ms, and the gateway, which knows, sends it again or doesn't.

## Who is refused

The error is `UNCERTAIN not run`, on which [no client resends](pipeline-order.md). A request is held before it gets its number, so a refusal leaves no gap.

- **A bulk load isn't.** `redis-cli --pipe` and a shared connection at five times the peak give the same history: a socket that is never empty. Refusing the first loses data that its user expects to be loaded. So both are slowed down.
- **A stall's backlog isn't.** A silence adds its length to the wait that is allowed, and that fades in eight times as long. A failover passes it to every window, since the backlog moves.
- Overload begins at a wait of 1 s, and not at the 250 ms to which it is then held, so that a saturating benchmark gets no errors.

## What went wrong

The share of the peak that was answered in time, over 12 s at five times the peak:

| Step | Cold reads | 32 KiB writes | Scans |
| --- | --- | --- | --- |
| Before | 35% | 3% | 30% |
| Windows with a floor of 256 KiB, or none if most of the time was queueing | 99% | 20% | 29% |
| A floor of 64 KiB, and a stall must be four times the usual gap | | 33% | |
| Below the floor, go by the queueing time alone | | 7% | 41% |
| Probe only a silent window, and put a silence in a surge down to load | | 105% | 126% |
| Refuse what piled up before the overload was found | 107% | 88% | 51% |
| Refuse what an overfull window gets back | | | 87% |

Before, none of the three was normal within the 5 s that were watched, and after the reads and scans no key could be read back in the next 12 s. Now each is within 1 s, and the median refusal takes 1 ms.

We had reasoned about busy links. With 24 event loops and 10 members, a window saw 5 requests a second. A probe every 100 ms, meant to get past a stalled shard, was then twice the member's rate. And every ordinary gap passed for a stall,
whose excuses added up until nothing was refused. The first version also promised to serve whatever it had let in. That kept a violent spike alive for ten times its length.

Small writes, with the members on one processor and the gateways on others, gave 102%, with refusals in 52 ms. Our first runs gave 6%, which was the generator: one thread couldn't offer 78,000 requests a second.

Connections that are shared get their replies in order, so a refusal waits behind the request before it. Cold reads on 100 gave 120%, with refusals in 431 ms. Small writes on 1,200 gave 105%, with refusals in 792 ms and 31% of all replies late, and were normal in 2 s.
An earlier run gave 14%. It lacked the refusal of what had piled up, and its connections were new, so their own windows of 16 closed and made bulk loads of them. The two weren't measured apart.

A shrink of 15 members to 9 on two processors, at twice the peak and with every pod deleted, took 21 and 17 s and lost nothing (`shrink_ends_under_overload.py`).

## Slow links

A floor of 64 KiB is 200 KB/s when a write takes 300 ms. So with every link 150 ms slower, a steady 3,000 requests a second of 2 KB were resent 115,111 times, while the members idled (`slow_links_pass_for_an_overload`).
The floor now carries one and a half times the usual demand, at the present delay up to a second, and nothing was resent. It doesn't rise in a surge, an overload or a held bulk load, where load may be the delay's cause.
At five times the peak, 32 KiB writes then gave 84% and scans 78%, in one run each. A bulk load on such links is still held to 64 KiB a window.

## After a deletion of every pod

A shrink on two processors at half the peak had requests refused in two runs of three (876 and 1,106; `shrink_ends_under_overload --control`). A window took its member's silence for a stall only if demand hadn't just risen by half.
But a shrink raises a survivor's demand by two thirds, and a held request is counted again when its route changes. So the first answer after the restart gave a rate of one request in two seconds.

The gateway needn't guess there. A request whose link has closed, or whose shard has said that it can't serve, has met an outage. When it is served, all that it waited is allowed for in every window that wasn't overloaded beforehand.
The cause was found by reading. In three runs since, nothing was refused.

## What is missed

**Where gateways are the bottleneck, or share its processors, small writes miss the four fifths.** With all on two processors, that gave 59%, and was normal within 2 s. Almost nothing was refused: 15,000 requests a second timed out, probably while their new connections waited to be accepted, and the
pool had no connection for most of the rest. Refusing more wouldn't help. A refusal is a read and a write on a socket, and at an estimated 20 µs against a write's 150, refusing four in five would leave 38%.

## On an idle machine

Release builds on 32 idle cores, four clusters at a time, each on two processors of its own. One run each, at five times the peak:

| Requests | Peak a second | In time, of the peak | Late, of those due | Median refusal, ms | Normal within, s |
| --- | --- | --- | --- | --- | --- |
| Cold reads | 1,655 | 104% | 0 | 1 | 1 |
| Scans | 3,266 | 87% | 4% | 1 | 1 |
| 32 KiB writes | 2,740 | **69%** | 0 | 1 | 1 |
| Small writes | 27,225 | 122% | **5%** | Hardly any | 1 |
| Small writes, gateways on other processors | 57,363 | 166% | 0 | 7 | 0 |

On a machine whose host took 4 of its 32 cores, the peaks were a half to a third of those. Large writes then gave 159%, and small ones **64%, with 18% late** and hardly any refused.

Small writes pass their peak because more clients make larger batches than the 2,000 that found it. The fourth row is no real five times: the pool's 18,000 connections are 0.7 s of work, so most requests find none, and the gateway never sees
the wait of 1 s at which it refuses. The 59% above came from a peak of about 16,000, where that pool is just over the clients' timeout.

**Where gateways share the members' processors, four fifths and prompt refusals exclude each other.** With every request refused, two processors refused 96,000 a second, which is 21 µs each, against 125 for a write (debug build).
Refusing all the surplus of five times the peak would leave (125 − 5 × 21) / (125 − 21) = 19% of it. Four fifths needs a refusal in 6 µs, with its read and its write on a socket. A large write must be read whole before it can be refused.

We tried to refuse sooner all the same (`experiments/gateway/overload-limits.patch`). These are single runs of a debug build at a load of 130 to 230, with peaks of 15,000 to 24,000:

| Accepts in a turn | Window's floor, KiB | Overload begins | In time | Late |
| --- | --- | --- | --- | --- |
| 32, as shipped | 64 | At 1 s | 73 and 98% | 16 and 8% |
| 8 | 64 | At 1 s | 80% | 6% |
| 2 | 64 | At 1 s | 71% | 8% |
| 32 | 8 | At 0.3 s | 77% | 14% |
| 4 | 8 | At 0.3 s | 99% | 8% |
| 1,024 | 64 | At 1 s | 50% | 13% |
| 1,024 | 8 | At 0.3 s | 42% | 11% |
| 1,024 | 8 | When a client hangs up | 6% | 22% |

Our guess had been that the queue for accepting was the fault. It is the protection: a connection that waits there costs nothing, and accepting all of them spent the processors on logins. Among the other rows the noise is as large as the differences.
On the idle machine, 8 accepts gave 137%, 2 gave 120%, and 8 with the early refusals 122%, each with the same 5% late. So nothing was changed.

## The cost

By `perf`, under pipelines on five members, the windows' functions take 0.3% of the gateways' and members' processor time for writes, and 0.5% for reads. A request carries up to 12 bytes more, and its answer 2 to 6.

## Clusters in turn

A quiet cluster's request waited for whole batches of a busy one, twice. Shorter batches would have cost the busy one its large packets, and a thread for each cluster would have split the limit on connections. So a cluster's round is now cut into slices of 60 µs, only while the thread is shared,
and its packets still leave at the round's end. The pacer's pause is off meanwhile, which [gained pipelines 10%](gateway.md#what-the-hop-costs). What the slices cost wasn't measured.

In `noisy_cluster_slows_a_quiet_one.py`, at a load average of 95, the quiet median went from 1.1 ms to 4.0 before, to 2.9 now, and to 1.2 with the noise at another gateway. At 120 it went from 1.0 to 2.6, 1.3 to 2.2 and 1.2 to 2.1. At 190 it went from 2.0 to 10.1, and twice from 7.4 to under 11.
**So "at most double" held in four runs of seven.** A thread that never sleeps is preempted on such a machine, which no slice mends. It needs a quiet one.

That was not all. At a load of 40 to 80 it later went from 1.0 to 1.9, 0.8 to 2.0 and 1.0 to 2.2, and didn't rise with the noise at another gateway. Three at once on an otherwise idle machine gave 0.7 to 1.4, 1.4 and 1.5.

Timing the loop's turns by its thread's own clock found a part. Four fifths of its time was in turns of 128 to 512 µs, though a slice was to take 60 (debug build). One read of 4 KiB from a link took 128 to 256 µs, and the flush
came on top. A request waits for a turn twice. So a slice is now 25 µs, a read 1 KiB, and a client's step 32 requests. Three alternated runs of a release build, on a virtual machine whose host took 1.4 of its 32 cores:

| | The quiet median before the noise, ms | During it | The noisy cluster's reads a second, millions |
| --- | --- | --- | --- |
| 60 µs, 4 KiB, 64 | 1.01, 1.21, 0.67 | 1.10, 1.18, 1.50 | 1.85, 1.53, 1.85 |
| **25 µs, 1 KiB, 32** | 0.95, 0.57, 0.92 | 1.53, 0.73, 0.70 | 1.79, 1.90, 2.03 |

The worst ratio fell from 2.2 to 1.6, and no cost showed. But that is within the noise: with the flood at another gateway, one run went from 1.08 to 2.12. We chose by the turns' lengths.

## A second attempt at small writes

`overloaded_gateway_times_requests_out` **still fails.** Its pool opens 16,000 connections in a fifth of a second, on two processors, and gives each request 1 s. These are single runs of a release build on a busy machine, with the switches of `experiments/batching/waits-for-a-core.patch`:

| Accepts in a turn | Window's floor, KiB | Overload begins | In time, of the peak | Late a second | Refused a second |
| --- | --- | --- | --- | --- | --- |
| 32, as shipped | 64 | At 1 s | 105% | 10,000 | Hardly any |
| 1,024 | 64 | At 1 s | 20% and 9% | 15,000 | None |
| 512 | 4 | At 0.3 s | 9% | 17,000 | Under 400 |

In the second row, `perf` gave the gateways two thirds of both processors, or about 78 µs for each connection with its one request, most of it in the kernel. So the burst alone takes over half of the clients' second, with nothing served. Whoever times out connects again, and the state lasts.

No window sees that wait, since it is spread over the queue for accepting, the greeting and the member. A rule that could work would date a first request from its connection, start nothing while that queue is old, and refuse at about 500 ms.
It wasn't built. It would let a flood of connections stop the clients that have logged in, and would refuse a crowd that comes back after a failover. It also halves the wait that the manual allows before a refusal.

## A third attempt: a crowd

The first two attempts each turned one knob. The seconds of a failing run showed a state that feeds itself: 16,000 requests a second timed out while those on old connections were served in 150 ms. The queue for accepting was always over
a second long, so every connection was dead by its turn, and the pool never grew. Accepting faster by itself only moved the wait to the members, since 100 windows at their floor admit 17,000 small writes.

So four things now change together, once 128 logins in a row at one event loop have each taken over 100 ms. They last until nothing has been refused for 2 s.

- The loop empties the kernel's queue into a *lobby*, and still takes up only 32 connections in a turn, the newest first. One that has waited 1.5 s goes ahead, or is dropped if its client has left.
- Windows lose their floor, and aim at 150 ms, or at twice the quickest recent answer if the member is far away.
- The newest held request goes first.
- A request is refused once it has waited 400 ms, counted from its connection if it is the first. None is refused as it comes.

Only logins count, so strangers can't start it. Only a request that finds its window full is refused, and a stall's backlog is spared. That answers the objections to the rule that the second attempt didn't build.

We first had no lobby, and only accepted more. These are single runs of a debug build, on two processors that other work shared, at a load of 110 to 170. Peaks were 13,000 to 19,000 a second.

| Accepts | Aim, ms | Refused after, ms | In time, of the peak | Late, of those due | Refused a second |
| --- | --- | --- | --- | --- | --- |
| Before | | | 60% | 20% | Under 800 |
| 32 | 150 | 400 | 72% | 11% | 8,000 |
| 96 | 100 | 400 | 45% | 14% | 9,000 |
| 96 | 100 | 300 | 49% | 13% | 10,000 |
| 256 | 150 | 400 | 51% | 3% | 20,000 |
| The same, twice more | | | 9 and 12% | 18 and 22% | Under 3,200 |
| 256 | 60 | 300 | 9% | 23% | Under 3,000 |
| 1,024 | 150 | 300 | 14% | 21% | Under 1,300 |
| 256, and also refusing as they come | 150 | 300 | 26% | 5% | 20,000 |

With few accepts, 10,000 connections stay in the dead queue. With many, or with narrow windows, logins take all the time. We chose 256 from its one good run, and its next two collapsed.
No number of accepts is right, because the number wasn't the fault: the order was. With the lobby, logins keep their old share of the time, and each of them succeeds.

| Build, at a load of 125 to 225 | In time, of the peak | Late, of those due | Late in the twelfth second | Median refusal, ms |
| --- | --- | --- | --- | --- |
| Before, three runs | 60, 52, 88% | 20, 21, 18% | 16,400; 16,000; 14,200 | Hardly any were refused |
| With the lobby, four runs | 69, 52, 57, 59% | 3, 7, 4, 10% | 300; 220; 270; 3,700 | 620 to 660 |

The last two of each row were alternated. The state now ends by itself, mostly in 6 to 9 s. Refusing 20,000 requests a second has its price, and the best run before served more than any since.

**`overloaded_gateway_times_requests_out` still fails,** since it allows no timeout at all. Its first 16,000 connections cost 0.6 s of both processors at a release build's 78 µs each, before any request is served, and these runs had about half that speed.
It wasn't tried on an idle machine.

## A fourth attempt: more logins in a turn

With the lobby, the requests that still time out are mostly those whose connections wait in it. More accepts had failed only without a lobby, so we let a turn take up more of its connections. These are single runs of a debug build, in this order, on two processors at a load of 150 to 250.

| Taken up in a turn | Peak a second | In time, of the peak | Late, of those due |
| --- | --- | --- | --- |
| 32, as built | 18,400 | 103% | 3% |
| 512 | 25,600 | 91% | 1% |
| 128 | 25,100 | 71% | 1% |
| 32 | 19,100 | 70% | 3% |
| 512 | 12,700 | 7% | 26% |

The runs with 1% also had the most processor time, and the one with the least collapsed as before. None reached zero, so the number stays at 32.

Zero may be out of reach on two processors. The pool opens 18,000 connections in a quarter of a second, and their logins take 1.4 s of processor time within a timeout of 1 s, beside the members' work. Closing a connection is cheaper than its login, but a pool
then opens one for every request, and a crowd that returns after a failover would get errors where it now waits.
