# Batching by load

## The problem

Members batched hard only where [several logs waited for one disk](when-to-sync.md). With a disk for each, at 2,000 requests a second a member, a request took 7 to 8 packets, 24 system calls and 330 to 510 µs, so a member used most of a core.
Over half of that was the kernel's: 21% sends, 8% receives, and 17% waking and switching. Gateways had another rule, by their clients' waits, which a pause lengthens.

The targets were half the packets and time under load, no slower lone write, and more of Valkey's rate.

Figures are from [`request_cost.py`](../experiments/batching/README.md), on virtual machines with 32 AMD EPYC processors, in release builds without LTO. Unless it says otherwise, a row has 15 members with a network namespace and a tmpfs each, and 30,000 checked requests a second on
64 connections, all held to 16 processors. **Each cell is one step of 4 s.** Three such machines were tried, and a host withheld up to 19 processors for minutes at a time. Rows from those times are left out, or say so.

## What a pause buys

| Member's turn, ms | Syncs are apart by | Gateway's turn, ms | Write p50, ms | µs: gateway + loops + logs, and all | Packets |
| --- | --- | --- | --- | --- | --- |
| Before: 0.5 during a sync | | By clients' waits | 4.4 | 89 + 249 + 70, 413 | 7.8 |
| None | | None | 4.0 | 90 + 248 + 65, 409 | 7.8 |
| 0.5 | 3 turns | None | 4.6 | 101 + 196 + 28, 331 | 6.9 |
| 1 | 3 turns | None | 6.5 | 82 + 122 + 12, 220 | 6.2 |
| 1 | 3 turns | 1 | 7.6 | 51 + 113 + 12, 184 | 5.8 |
| 1 | 3 turns | 1, in one loop and not eight | 8.5 | 25 + 101 + 13, 146 | 4.2 |
| 2 | 3 turns | 1 | 12.5 | 49 + 86 + 8, 149 | 5.0 |
| 1.5 | 1 turn | 1 | 7.9 | 52 + 101 + 21, 180 | 5.6 |
| 1.5 | 2 turns | 1 | 8.8 | 51 + 97 + 12, 167 | 5.5 |

The old pause during each sync bought nothing here. The first millisecond halves the cost, and the second takes off a fifth for 5 ms more. Fewer syncs in a turn are no better a trade.

## What to steer by

| Signal | Verdict |
| --- | --- |
| The loop's wait for a core, over its time on one | Built first (`waits-for-a-core.patch`). Linux wakes a thread on its waker's core, so a lone client on an idle machine gave 0.5. On 32 processors the ratio was 0.04 with no pause and 0.14 with one, so the rule held itself on, at a p50 of 7.6 ms against 1.8. It also read 0.01 while the host withheld a quarter of the time |
| The loop's own busy share | On paper. Clients that wait for each reply always keep it busy, so it would pause until their rate had halved |
| Clients' waits | It feeds on itself, and [was dropped before](when-to-sync.md) |
| **The share of the machine's processors in use, stolen time included** | Kept. It also sees a tunnel's or a neighbour's work. It doesn't see a cgroup's quota |
| Waiting for the disk, counted as use | On paper. Three streams of a copy would look like a full machine of four cores |
| A short link | Not built or measured. TCP already merges what waits behind a full window |

The shortage sets how many arrivals a turn should gather, and the rate of arrivals gives its length. That is 1.4 ms at most. Three limits keep a pause from those whom it only harms: a lone client, a trickle, and a loop with over 16,000 arrivals a second.

**The disk's own input stays.** We meant the processors to replace it. With 90 members on one disk at 180,000 requests a second, and about 5 processors stolen, a request took 96 and 98 µs with it, and 107 and 115 without. More syncs also take the disk from a drain.
So a member's cycle is the longer of the two, and there is one mechanism for both.

## Where the band lies

| Pauses grow between | Before | With them | On all 32 processors: before; with them |
| --- | --- | --- | --- |
| 30 and 50% in use | 417 µs, 7.7 packets, p50 4.5 ms | 208 µs, 6.3, 5.9 ms | 512 µs, 1.9 ms; 351 µs, 2.9 ms |
| **40 and 60%** | 420 µs, 7.6 packets, 5.1 ms | 246 µs, 6.6, 4.9 ms | 504 µs, 1.9 ms; 405 µs, 2.8 ms |

The lower band meets the target for time. But in `ebb-measure routes`, on hosts of one core that the cluster kept under half busy, it took the write p50 from 7.1 ms to 11.7, and the p99 from 28 to 24. Other work shared those cores.
Latency on separate machines matters more, so the higher band stays, and **saves two fifths there and not a half.**

Both rows are from a form that aimed at 8 arrivals at any rate. That cost clients who wait for each reply, here on one shared disk:

| Thousands a second | Before | 8 arrivals | 4 | No pause for processors |
| --- | --- | --- | --- | --- |
| Writes, 512 clients | 102, 101 | 87, and 71 with 3.5 processors stolen | 97 | 99 |
| Reads, 512 clients | 303 | 216, with 1.4 stolen | | 246, with 2.4 stolen |
| Writes, 64 clients | 17.6 | 18.9 | | 19.3 |
| Writes, 64 by 64 | 459, 429 | 441, 443 | | |
| Reads, 64 by 64 | 1,397 | 1,340 | | |

So the aim now falls with the rate: 7.5 arrivals at the 6,000 a second of the first table, and none at 16,000. By arithmetic that leaves the 512 clients almost no pause. **The final constants weren't timed together on a quiet machine.**

One client's write had a p50 of 0.75 and 0.77 ms against 0.79 and 0.78 before, and 0.94 against 0.92 on a real disk. Two earlier pairs had shown 0.83 to 0.89 against 0.66 to 0.77, and we blamed the loss of the pause during a sync.
Switching that pause on and off in one cluster changed nothing, so those pairs remain unexplained, and probably differed by where their threads ran.

## The roofline of packets

A request from a pool has two packets of its client's and two of its gateway's, and four between members. Only the last four merge well, since a member has about four peers. A gateway's loop has a link to every member: at 30,000 requests a second over 8 loops
and 15 members, a link has one request in 4 ms, and with 90 members far fewer. So the floor is about 4 of 8 even with endless turns in members, and **half is out of reach for a pool.** One connection with the first rule's long turns went from 4.2 packets to 2.5.

One loop in place of eight would save 1.6 packets and 38 µs. But a pool connects before its load shows, and a connection [can't change its loop](cost-of-a-read.md#not-built), so one loop would cap such a client at one core.

## Beside Valkey

No ratio has moved, and all four targets are missed: 2.5 and 2 for writes, and 1 and 0.6 for reads. Batching can't reach them, since these loads are batched by their own weight.

| Load | The target needs | The limit |
| --- | --- | --- |
| Writes, 512 clients | 145,000/s, so 3.5 ms for each | One write alone takes 0.9 ms, and under this load it waits for the slowest of three logs on one disk. [With no disk](rooflines-of-requests.md#beside-valkey) the rate was 152,000 to 160,000 |
| Writes, 64 by 64 | 730,000/s, at 1,180 B each, so 860 MB/s | The disk sustains 510 |
| Reads, 512 clients | 377,000/s, at 69 µs, so 26 processors beside the client's 8 | There are 32 |
| Reads, 64 by 64 | 2,400,000/s, at 9 to 11 µs, so 22 to 26 processors beside the client's 8, and none ever idle | The same |

All but the second are limits of this design's costs, and not of the hardware. In pipelined reads, copying takes 9% of the time, a table's lookup about 15%, and the note of each key for hand-overs 2%. Boxing requests in members might save 3%. It wasn't tried.

## The main job's slowest requests

`ebb demo --members 90 --to 54 --rate 150000 --data 3GB --warm-up 5s` ran twice with each build, in turn. The new one also [keeps its hints](first-second-of-a-shrink.md).

| | Shrink, s | Write p99 before, ms | In each 5 s, the deletion's in bold | Processor seconds withheld |
| --- | --- | --- | --- | --- |
| Before | 24.3 | 3,375 | 3,637 4,047 4,391 **4,030** 2,523 | 44 |
| New | 41.8 | 56 | 293 169 228 307 163 **1,597** 995 113 172 | 225 |
| Before | 15.6 | 1,892 | 553 **1,253** 128 76 | 22 |
| New | 17.6 | 1,417 | 354 **1,343** 152 260 | 16 |

**That shows neither a gain nor that the job is no slower.** Both new runs were longer, one on a contended host, and three of the four began behind their load. With 90 logs on a disk the members' cycle is the same 7 ms as before.

The new runs timed each step of every log, and each member's flushes, orders and heartbeats. Of 7,104 steps over 40 ms during the shrinks, 7,080 were `fdatasync`, 89 of them over 100 ms and none over 230. The other 24 were stamps, new segments and writes, and none was in a loop.
So the tail is the device's queue, which only the copies' pace can shorten. The peaks of over a second are the deletion's outage.
