# The benchmark on separate machines

Earlier runs on separate machines were put together by hand, with data that fitted in memory and two connections from each load
machine. Both hid faults: a review with 9 GB a member and 290 connections a member found a shrink six times as long, and a control
plane that collapsed. `ebb-measure machines` makes that run one command.

## Choices

- **It calls only `ebb`'s commands.** The library client is tied to one version of the API, and the point is to time two versions
  with one driver.
- **Latencies are merged, not compared.** Each load machine used to report its own p99 in its own windows. Now the driver starts
  each window on all of them, and adds up their histograms.
- **The deletion has a window of its own,** 5 s from the command, so that "apart from the deletion" is not a judgement.
- **The crowd is real connections.** Each request takes the next connection in turn, and lost ones are all dialled again at once.
  One thing is kinder than 26,000 separate programs would be: a load machine fetches the slot map once for all its connections.

## The machines

Virtual machines with 4 cores and 16 GiB, of which a file in memory took all but 3 GB. The control machine had 2 cores. Their
traffic passes through tunnels that use their own cores, and they are 2 ms apart.

| One machine, MB/s | |
|---|---|
| Synced direct writes, 4 streams; cold direct reads (6 machines) | 1,120 to 2,090; 1,590 to 2,490 |
| Receiving from memory: one stream (15 pairs at once) | 52 to 231 |
| Four streams from four peers; eight from eight | 202 to 510, median 350; 308 to 563, median 440 |
| Four streams in, while also sending | 150 to 429, median 250 |

So here the network is the roofline, not the disk, and it costs two of the four cores at full rate.

**The first plain copy was wrong.** It gave 163 MB/s into the median receiver, less than Ebb's own 215 in mid-drain. Every receiver
walked the list of sources in the same order, with four streams, so all asked the same few at once. It now shuffles, with eight.

## `b02935d` on 30 machines

30 to 18 members, 9 GB each, 50,000 writes/s from 6 machines, every pod deleted at half the bytes. One run each.

| | 18 connections a member | 870 a member, 26,000 in all; 1 GB a member |
|---|---|---|
| Shrink | 49.9 s; 122 MB/s a survivor | Not converged after 120 s |
| Moved over the least; the last 1% | 1.11; 15% of the time | |
| Write p99 before; worst window | 31 ms; 99 ms | |
| Writes of unknown fate | 2,109 of 3.4 million | |
| The endpoint | | 20,000 descriptors within 6 s, and 16,000 dials half open from then on |
| `status` | Always answered | "database down ... try `ebb up`" |

## What each change gained

30 to 18 members, 9 GB each, 300 connections a member, every pod deleted. One run each, on three different sets of machines, so differences under
10 s mean little. The plain copy is its median and its slowest receiver in the same sitting.

| | Shrink | Last 1% | Moved | Write p99 before; mid-drain | Plain copy, MB/s |
|---|---|---|---|---|---|
| `b02935d`, 18 connections | 49.9 s | 15% | 1.11 | 31; 45 to 99 ms | |
| Gateways, durable copies, the judge of health | 54.8 s | 27% | 1.00 | 34; 48 to 63, and 110 in the tail | 245; 159 |
| And a pace for each machine | 46.1 s | 31% | 1.01 | 33; 83 to 291 | 177; 145 |
| And 1,024 shards in place of 256 (debug logs) | 42.2 s | 12% | 1.00 | 49; 56 to 136 | |
| No governor on copies, and `shards: auto` | 51.3 s | 9% | 1.05 | 43; 50 to 59 | 256; 180 |

The last row probably began while halves still shared files after their splits, which would explain the 5%; that wasn't checked.

With 1 GB a member and gateways, 26,000 connections took 7.3 s and 540 took 7.0. The longest stall was 0.8 s, and `status` took 0.14 s at most.

## 90 machines

One run at `6b89180`: 85.6 s for 335 GB, against 84 s in an earlier review of `b02935d` with few connections. So nothing was gained in time yet.

- Mid-drain ran at about 165 MB/s a survivor, and 338 GB had moved after 42 s. The plain copy gave 202 to its median receiver and 129 to its slowest.
- At 50 s a survivor was sidelined for answers of 505 ms, and it came back at 84 s. Nine leavers were destroyed within a second of that. A sidelined
  replica doesn't count as full, so it holds every proof that needs it. It is now [recalled](health.md) for the proofs.
- Loading took 227 s, against 146 for `b02935d` on the same machines. Two members were sidelined during it, one for 105 s.
- 31 writes ended with an unknown fate, and 1 and 10 did in two of the runs above. No machine died. The load generator closes a connection that has
  been silent for a second if its slot has moved, and stalls were a little longer than that, so it may be the cause. It was, and the generator now waits as stock clients do.
- `b02935d` gave no time to compare with. Its control plane collapsed after the deletion even at 18 connections a member, since this crowd dials
  all its connections again at once. It was stopped after 150 s. Time it with the load generator's plain connections.

## 90 machines again, old and new

One set of machines, in this order. `b02935d` has the load generator's plain connections, and the others 300 a member.

| | Shrink, s | GB | Last 1% | Write p99 before; worst window, ms | Stall, s | Loading, s | Plain copy: median; slowest, MB/s |
|---|---|---|---|---|---|---|---|
| `859fc01`: a sidelined member is recalled for proofs; 4 streams | 42.2 | 326 | 15% | 136; 158 | 1.4 | 155 | 189; 113 |
| `b02935d` | 51.6 | 332 | 18% | 25; 6,947 | 9.2 | 114 | |
| `d99a906`: [8 streams](streams-and-latency.md), and late receivers pass on more | 34.7 | 334 | 11% | 39; 65 | 1.05 | 122 | 195; 107 |
| `b02935d` | 147 | 322 | 65% | 28; 19,005 | 30.5 | 130 | |
| `6832ad5`, with 2,048 shards in place of 1,024 | 34.4 | 334 | 10% | 37; 73 | 0.97 | 145 | |
| `b02935d` | 57.1 | 308 | 24% | 27; 6,586 | 10.1 | 121 | |
| `5a8489c` | 35.8 | 334 | 12% | 59; 63 | 1.01 | 128 | 236; 158 |
| `5a8489c` | 37.7 | 332 | 13% | 25; 61 | 0.95 | 165 | |
| `5a8489c`, 4.5 GB a member | 19.8 | 170 | 12% | 60; 58 | 2.05 | 69 | |
| `5a8489c`, 11 GB a member | 44.6 | 396 | 14% | 23; 57 | 1.21 | 175 | |

- **The old release is quicker than we had thought.** The target of 42 s was half of one run of 84. Its median here is 57, so half is 29 s, or 215 MB/s into each survivor, deletion and tail included.
  Before its deletion it moves 11 to 12 GB/s, and the new one 12 to 14. The gain is in not copying 19% twice, in the outage, and in the tail.
- **The grain is right.** Twice the shards gained nothing.
- **The p99 before a shrink is noisy.** In the first row three load machines had lost up to half their cores to neighbours. We didn't check the 59 and 60, so a cost of 27,000 connections or of merges left by the load isn't ruled out.
- **Ebb outruns the plain copy,** which lasts as long as its slowest receiver while Ebb gives that one less. So the copy is no longer a roofline. Eight unpaced streams reach 310 MB/s a survivor, which is nearer one.
- The fit through the three sizes is 1.1 s and 0.108 s for each GB, which is 777 s for 7.2 TB. The simulation gives 838 s.
- Other runs on 30 more machines went on during several of these, the 147 s among them, and may have shared hosts with them.

## Repairs and losses, on 30 machines

| | Result |
|---|---|
| A zone cut off, `859fc01` | Repaired after 86 s. One or two receivers held 25 waiting copies for 36 s, since repairs never moved |
| The same at `d99a906`, with a high `drainRate` | 41 s |
| A survivor's machine destroyed 6 s into the shrink, `859fc01` | Leavers gone after 89 s, with the same tail. Refilling took 60 s. We stopped it before its read-back ended |
| The same at `5a8489c` | 54 s, and 74 s with the refill. The longest stall was 1.8 s, 651 writes had an unknown fate, and every key read back right |
| The leading controller's machine destroyed, `6832ad5` | 23.0 s against 23.4. No `status` failed, the slowest took 0.7 s, and no write had an unknown fate |

## Other finds

- **4,096 shards on 6 members** made them look dead. 80% of the main thread went to totalling all trees' garbage once for each tree. With the
  total taken once, that shrink ends in 17.5 s with no stall over 0.2 s. With 256 shards it takes 1 s, so something else is still not linear.
- **Copies on one machine need the governor.** With it off everywhere, the one-machine main job took 13.8, 9.8 and 9.0 s against 17.6, 16.7 and 16.5 for
  `b02935d`, but every 5 s window had a write p99 of 640 to 1,740 ms. It is now off only for copies between two machines.
  On another machine that gave 10.3, 10.1 and 6.1 s against 7.0, 12.6 and 12.8, with a worst p99 of 820 to 870 ms against 480 to 705. That is still worse than
  the old shared budget, which also counted the streams of all members on a disk. The two benchmarks ran on different machines, so the governor's own share is not certain.
- **Three controllers on 30 machines.** The leader's machine was destroyed 11 s into a capped shrink. A command was served 1.0 s later and deleted every pod. The
  shrink took 17.6 s, as without the loss. All 1.4 million writes were acknowledged, and every key read back right.

## 90 machines, with proofs and TLS

**The question.** The main job has not run at its real size on separate machines since proofs began to read from the device, links were encrypted, and each client got one gateway.
One machine can't show it: there all members share a disk, and talk over Unix sockets with no TLS. On 25 machines, a member has a quarter of the peers, so the handshakes after a deletion of every pod are a thirteenth
as many. We want to know whether 90 machines still converge with nothing lost, how long writes stop, and what a survivor takes in, against the third release's 163 to 178 MB/s.
The smallest cluster for that is the job's own: 90 hosts, 18 load machines and one control machine, held for one sitting.

**A second question** came from that run. Its write p99 was 979 ms before the shrink began, where the third release had 25 to 59 on other machines. Is that the machines, the loading's aftermath, or the product?
Two short runs with little data, of this build and of `735e710f` on the same machines, can tell.

Each column is one run, in this order, with the same load generator. Every key read back right in each, 51.5 million in the first, and no request failed or had an unknown fate.

| | `5c456df5`, 9 GB a member | `5c456df5`, 200 MB | `735e710f`, 200 MB |
|---|---|---|---|
| Loading, s | 272 | 16.4 | 3.5 |
| Shrink, s; GB moved | 38.5; 342 | 12.5; 8.1 | 6.7; 8.2 |
| Write p50; p99 before it, ms | 216; 979 | 1,147; 4,391 | 11; 35 |
| Write p99 in its worst window but the deletion's, ms | 4,915 | 1,712 | 63 |
| Longest stall of a slot, s | 6.2 | 8.8 | 1.2 |
| Last byte to the end, s | 1.5 | 4.3 | 2.8 |
| Members that were sidelined | 1 | 6 | 0 |

- **The drain is as quick as the third release's, and now includes the reading back.** A survivor took in 164 MB/s, and 196 until 99% of the bytes. The last 1% took 17% of the time. It moved 1.00 times the least bytes.
- **Clients' latency is far worse than with `735e710f`, and the product is the cause.** It is so before any shrink, and with little data. In the large run's windows, the write p50 was 782, 717, 442, 1,614 (the deletion), 885, 362, 256 and 123 ms.
- **The likely reason is [one gateway for each address](one-gateway-a-client.md).** Those are chosen among 15 hosts, so at most 15 of the 90 carried all 180,000 requests a second, and unevenly: `ebb clients` showed two load machines on the first host that it listed, with
  hundreds of requests open on each connection. Such a host talks to 89 others through a tunnel that uses its four cores. The sidelined members answered in 55 to 850 ms against the others' 2 to 3, and a connection's replies wait for the slowest.
- **That isn't proved.** We took no profile and no host's processor time, and TLS between members wasn't tried apart. It should be tested with gateways chosen among all hosts.
- **Smaller runs had hidden it.** On one machine a gateway can use any idle core, and on 25 the same 15 gateways had 28% of this load. The design should have met 90 machines when it was chosen.
- **The crowd is probably gone.** `--connections` counts for each node of a map, and a map now has one, so this build's runs had far fewer than 27,000 connections.
- **The dry run said 82 s,** which is 113% too much. The time left was wrong by 8% in the median, and by 89% at worst.

## The same question on one machine

`gateways_on_small_machines.py` sends the load of 90 members through one gateway, and holds the gateways to a few cores. Each row is one run of 20 s on 6f9c3e53, beside some builds. No request got an error in any.

| Cores | Requests/s | Write p50 in each 5 s, ms | Worst p99, ms |
|---|---|---|---|
| Not held | 180,000 | 80, 61, 74, 54 | 651 |
| 4, as on those machines | 180,000 | 36, 42, 44, 36 | 147 |
| 2 | 180,000 | 938, 766, 1,335, 1,901 | 7,504 |
| 1 | 40,000, or four of the 18 load machines | 63, 58, 79, 55 | 358 |

So a machine's share is enough here, and a gateway with less queues for seconds instead of refusing, which is the open `overloaded_gateway_times_requests_out`. This doesn't settle the 90 machines: here the links to members are Unix sockets, with no TLS and no tunnel.

## With clients placed by load, and a pace by bytes

These runs shared their machines with [the routes' sittings](routes-on-separate-machines.md), which give the questions. Each column is one run with every pod deleted, on other machines, so only large differences count. Every key read back right,
51.5 million in the last, and no request failed or had an unknown fate. A load machine had 50 connections that it used in turn, or 17 on 90 hosts. The later two builds have the changes to the pace that the first run led to, and the last was cut just before `99819b1e`.

| | 30 to 18, `64d8845b` | 30 to 18 | 90 to 54 | Target |
|---|---|---|---|---|
| GB a member; GB moved | 5; 65 | 4; 52 | 9; 342 | |
| Shrink, s | 24.4 | 21.0 | 43.4 | |
| Into each survivor, MB/s | 147 | 138 | 146 | |
| Plain copy: median; slowest receiver, MB/s | 243; 171 | 125; 104 | 317; 238 | |
| The shrink's rate over the copy's | 0.86 | 1.33 | 0.61 | 0.9 |
| The last 1% of the bytes, % of the time | 14 | 19 | 13 | 5 |
| Last byte to the end, s | 0.7 | 1.5 | 0.8 | 1 |
| The dry run's estimate, s | 20.1 | 21.7 | 100 | Within 20% |
| Write p50; p99 before, ms | 23; 78 | 54; 430 | 104; 811 | |
| Write p99 in the worst 5 s, apart from the deletion's, ms | 365 | 651 | 2,949 | 1.5 times |
| Longest stall of a slot, s | 1.0 | 2.9 | 4.0 | 2 |
| Machines that lost about 2 cores to their hosts | 2 | 4 | 0 | |

The plain copy ran with no clients, minutes later, and the second column's was probably slowed by neighbours.

**On 90 hosts the shrink misses every target but the last byte's, and is no quicker than 0.5.0's 38.5 s.** The hosts withheld only 13 to 16 of 436 cores, so they are no excuse.

- **One gateway's host was full before the shrink began.** It used 3.1 of its 4 cores where the other 17 used 2.3, probably because its processor was slower. A bare round trip from it took 24 ms, against 8 from the others. It had a member too, and every connection waits for every member.
  The table of clients counts requests, and by those this host was no busier than the rest. So it kept its address.
- **The pace doesn't see the clients' waits.** It stayed at 96 to 98% while the write p99 was 1.6 to 2.9 s. Its calm latency was 61 ms, as members measure it. Meanwhile the gateways' hosts took copies at 130 MB/s through tunnels that were already nearly full, and their round trips went from 8 ms to 19.
  The write p99 in each 5 s was 1,589, 2,687, 2,949, 1,237 (the deletion), 660, 348, 414, 614 and 166 ms.
- **The gateways' hosts are the slow receivers.** They took half of the other survivors' 260 MB/s, but whole replica sets give every survivor the same share. That probably explains why the rate fell from 270 MB/s to 180 in the second half, and why the last tenth took 12 s.
- **The deletion costs about 3 s of the drain.** The last member had opened its shards 0.5 s after the command, but the pace began again from 45%.
- **Estimates were far too long.** The dry run said 100 s, and the time left was wrong by 93% in the median. On 30 hosts both were close. The cause wasn't traced.

So the bottleneck is the gateways' hosts, both for latency and for the drain's tail. The next steps were to steer their copies by their latency, and to run the job through local gateways, which leave no such host. Both were tried later: [the first gained nothing](pace-and-gateways.md), and the second is below.

## 0.6.0, by both routes

**The question.** The last run left two things open. Does the released build converge on 90 machines with nothing lost, and how much do its runs differ? And do clients keep their p99 through local gateways with a pool, where no storage host has
a gateway's packets and no reply waits behind another? [Thirty hosts](pace-and-gateways.md) never showed the seconds of p99 that 90 did, so this needs the job's own size: 90 hosts, 18 load machines and a control machine, for one sitting.

The build is `4ab60a8b`, with 9 GB a member and 3 GB of free memory on each host. The four runs alternated, beginning with the default route. Each moved 342 GB and deleted every pod. All 51.5 million keys read back right in each, and no request
failed or had an unknown fate. The default route had 17 connections from each address, used in turn, and the other had `--local --pool 1000`. So the columns differ in both route and client.

| Each route's two runs | The default route | Local gateways and a pool | Target |
|---|---|---|---|
| Loading, s | 363, 258 | 238, 204 | |
| Shrink, s | 42.4, 38.8 | 42.2, 35.0 | |
| Until 99% of the bytes, s | 36.3, 33.5 | 31.6, 28.4 | |
| Into each survivor, MB/s | 149, 163 | 150, 181 | |
| The same, from 10 to 45% of the bytes | 239, 264 | 279, 292 | |
| The last 1% of the bytes, % of the time | 14, 14 | 25, 19 | 5 |
| Last byte to the end, s | 1.0, 0.8 | 0.7, 2.2 | 1 |
| The dry run's estimate, s | 34, 36 | 68, 87 | Within 20% |
| Write p50; p99 before, ms | 59; 438 and 59; 250 | 13; 86 and 12; 61 | |
| Write p99 in the worst 5 s, apart from the deletion's, ms | 520, 766 | 146, 1,704 | |
| That, over the p99 before | 1.2, 3.1 | 1.7, 28 | 1.5 |
| Longest stall of a slot, s | 2.0, 1.9 | 2.0, 2.8 | 2 |
| The median pace, % | 99, 98 | 90, 86 | |
| Cores that the machines' hosts withheld, of 436 | 42, 44 | 47, 38 | |

| Writes in each 5 s, with the deletion's in bold | p50, ms | p99, ms |
|---|---|---|
| Default, first | 135 188 186 **279** 142 119 112 58 36 | 430 498 520 **1565** 403 348 434 467 116 |
| Local, first | 21 30 29 **42** 27 26 17 15 13 | 101 120 123 **1384** 146 109 90 92 79 |
| Default, second | 159 193 184 **233** 215 170 160 109 | 553 565 618 **1409** 766 643 487 444 |
| Local, second | 19 27 28 **46** 26 23 13 12 | 115 131 623 **2458** 1704 168 201 183 |

- **Local gateways and a pool take the p50 in mid-drain to a sixth, and the usual p99 to a quarter.** They also reach 99% of the bytes 5 s sooner, which fits the gateways' hosts being the slow receivers.
- **The 1,704 ms was one address of the 18.** The other 17 had 130 ms at most in that window. One load machine lost 43% of its processors then, and no other over 12%. The record doesn't name an address's machine, so that they are the same is likely but not shown.
- **The default route's first ratio meets the target only because it began badly.** A member on a slow machine was sidelined from before that shrink until the deletion.
- **The last sitting's 2.9 s didn't recur,** though the pace hasn't changed and these hosts withheld three times as much. So that figure belonged to its machines. The pace again stayed near 100% under a p99 of 500 ms, as [its estimate of the tail](pace-and-gateways.md#why-not) predicts.
- **The tail is now the largest loss.** In the first local run, the last 1.3 GB took 9 s. At the rate of mid-drain, the job would take 22 to 27 s.
- **A plain copy** gave 201 MB/s to its median receiver and 144 to its slowest after the first run, and 286 and 145 after the last. Those shrinks had 1.04 and 1.25 times the slowest's rate, and 0.74 and 0.63 of the median's.
- **Dry runs are 34 to 36 s, or far too long.** The copies' part of the estimate is the same in every run. The other part is the slowest member's reading back, at the speed that its scrub last saw, so one starved machine can probably double it. That wasn't traced.
- The default route's first run ended with a warning that clients still used a host with no member. So the usual shrink doesn't always leave every gateway's host in place. A sidelined member had to leave in that run, which may be why.
