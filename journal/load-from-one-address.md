# A heavy load from one address

## The problem

Once each address was shown [one gateway](one-gateway-a-client.md), clients' latency in the main job got much worse. This is
`ebb demo --members 90 --to 54 --rate 150000 --read-rate 30000 --data 8GB --warm-up 15s` on 32 idle cores, alternately. Latencies are of writes.

| | Shrink, s | p50 before it, ms | p99 before it, ms | Worst window's p99, s | Deletion until writable, s |
| --- | --- | --- | --- | --- | --- |
| 735e710f | 52.9, 49.9, 55.9 | 19, 19, 16 | 76, 36, 31 | 2.0, 1.3, 6.2 | 1.6, 1.4, 1.6 |
| 6c17479c | 40.1, 42.0, 41.0 | 232, 36, 35 | 2,736, 2,261, 1,868 | 14.5, 15.2, 15.7 | 1.3, 1.4, 1.5 |

That design had been measured with 64 to 1,024 connections. The demo has 8, as a few stock clients that share a connection would. They met two limits.

- A connection had 1,024 requests under way, and its replies leave in order. It used to carry one host's shards, and now it waits for the slowest of all. At 40 ms, eight carry 205,000 a second.
- A cluster's first 64 connections shared one event loop, which 180,000 a second kept 90% busy.

## Each change by itself

`experiments/gateway/window-and-spread-68dc7487.patch`, with `--data 500MB --warm-up 4s --drain-rate auto`. There was one run of each, so only large differences count. The last window shows whether the deletion's backlog has drained.

| Change | p50 and p99 before, ms | Worst p99, s | Last window's p50, ms | Gateway's loops |
| --- | --- | --- | --- | --- |
| None | 29, 55 | 2.5 | 1,368 | 1 at 90% |
| Spread from the first connection | 40, 274 | 3.0 | 1,449 | 4 at 49% |
| Spread, and 16,384 in the generator only | 450, 536 | 1.9 | 753 | 4 at 42% |
| Windows of 16,384 in gateway and generator | 28, 45 | 1.1 | 296 | 1 at 86% |
| **Spread, and both windows** | 27, 55 | 1.4 | 27 | 4 at 47% |
| Spread, and 64 connections with the old windows | 47, 104 | 1.1 | 49 | 4 at 47% |

The first guess was the loops, but they gain nothing until the window is wider. More connections help too, but a stock client can't be asked for them. Spreading costs a core at this load.

Requests that await values keep a window of 1,024, since members send the values whether or not there is room. A wide window alone would let a crowd in a stall open 7 times a loop's 32,768 requests, by arithmetic,
where it opened 4.4 times. So a cluster's windows narrow to 1,024 while it has 16,384 open in a loop.

## The result

With `--data 1500MB --warm-up 6s`, alternately, before that narrowing was added:

| | Shrink, s | p50 before it, ms | p99 before it, ms | Worst window's p99, s | Deletion until writable, s |
| --- | --- | --- | --- | --- | --- |
| 735e710f | 8.7, 9.8, 9.7 | 15, 16, 15 | 29, 30, 30 | 1.1, 0.9, 0.9 | 1.2, 1.0, 1.0 |
| Now | 12.1, 12.5, 11.1 | 34, 28, 39 | 69, 57, 75 | 1.3, 1.2, 1.1 | 1.2, 1.2, 1.2 |

Headroom, by `experiments/gateway/maps.py` with 90 members, alternately, and with the narrowing:

| | `ebb bench --rate 300000`, thousand writes/s | Its p99, ms | `redis-benchmark --cluster -c 4 -P 4000 -n 1500000`, thousand writes/s |
| --- | --- | --- | --- |
| 68dc7487 | 200, 234, 234 | 3,719, 2,359, 2,687 | 261, failed, 355 |
| Now | 298, 298, 298 | 184, 129, 178 | 332, failed, 398 |

Why `redis-benchmark` exited with 1 once on each side wasn't traced.

The whole job, with the first command above, alternately. The machine's host was contended, so each run gives the time for which its processors waited. In the first table that was 3 to 66 s.

| | Waited, s | Shrink, s | p50 before it, ms | p99 before it, ms | Worst window's p99, s | Deletion until writable, s |
| --- | --- | --- | --- | --- | --- | --- |
| 735e710f | 2,065, 1,058, 833 | 88.1, 58.8, 59.1 | 69, 30, 33 | 186, 70, 68 | 10.7, 7.9, 3.4 | 3.0, 2.7, 2.2 |
| fdc6dad9 | 1,935, 1,705, 1,242 | 76.9, 76.5, 75.1 | 158, 133, 110 | 590, 260, 191 | 16.3, 4.6, 5.2 | 2.7, 2.7, 2.8 |

The new build used 1.21 times the processor time. So the 41 s of the first table is no gain to count on: the gateway was then holding the load back, which may have left the drain more of the machine.

## What is left

- Steady latency is twice that of 735e710f. The likely reason is that each reply waits for the slowest shard before it on its connection, which no window mends. The new log, the stamps' syncs and the lease weren't timed apart.
- The small shrink is slower than that of 735e710f, though the large one was faster. That wasn't traced.
- One connection is served by one loop, which carried about 220,000 requests a second.
- Only one run with 8 GB ended, and its cores waited 623 s for their host (12 to 65 s in the runs with 1,500 MB, which are a fifth as long). It shrank in 53.6 s, with p50 111 ms and p99 201 ms before,
  a worst p99 of 3.2 s, and 2.4 s until writable. After the deletion, the windows' p50 stayed between 0.2 and 2.0 s. **The full size still needs a comparison on a quiet machine.**
- Three more runs with 8 GB gave no figures. Two passed their time limits of 130 and 160 s, and one found the disk full of the first one's data.

## The cause of the doubled latency

Two causes were tested apart. A member's refusal of an early or late copy waited for a commit, and on a deep connection every later reply waited with it. The runs below have that mended, with other cuts in a write's cost,
and a trial change to the fences between loops that gained under 1 ms and was dropped. They then vary the generator's connections and the gateway's loops, with `experiments/gateway/connections-and-loops-c9d2d803.patch`.
This is `experiments/gateway/maps.py` with 90 members on a disk and `--rate 150000`, on 32 quiet cores, three times alternately.

| | p50, ms | p99, ms | µs a write in gateways |
| --- | --- | --- | --- |
| 735e710f, with connections from 3 threads to 90 nodes | 13.5, 12.7, 12.8 | 37, 22, 26 | 38, 36, 35 |
| One gateway, up to 6 connections (the default) | 15.6, 15.5, 16.0 | 53, 48, 62 | 11, 10, 11 |
| 45 connections, each with a range of slots | 17.3, 16.9, 15.2 | 46, 40, 31 | 12, 12, 11 |
| 273 of those | 16.5, 15.5, 14.9 | 31, 33, 31 | 17, 17, 16 |
| 270, used in turn (`--connections 270`) | 17.9, 15.9, 15.9 | 40, 38, 35 | 20, 20, 20 |
| 273, and up to 12 loops | 14.7, 14.9, 14.3 | 29, 30, 28 | 16, 16, 15 |

So the guess above was wrong for the median, which connections don't change, and right for the tail. A connection's replies leave in order, so the server must [shorten its own tail](slowest-reply.md).
The generator was left as it is: more connections would improve its figures and not the product, and both versions now run the same one.

With 15 members and `--clients 256 --pipeline 16`, 735e710f wrote 621, 628 and 623 thousand a second. One gateway wrote 565, 613 and 612 with four loops, and 568, 573 and 600 with up to twelve. So the loops stay at four.
