# Slow machines at full size

[The first table](where-the-time-goes.md) left three losses on 90 machines: a tail behind slow receivers, a rate that fell by a fifth after the deletion, and clients that stayed on slow hosts.

## The questions

**On 30 machines.** What does a receiver's idle quarter wait for, and why does the rate fall after the deletion? The rig can't tell: its links have no delay and cost no processor time, and its caps, not the machines, set the rate.
Then, do the changes that win in the simulator and on the rig win there too? 30 hosts are the fewest at which a receiver still has more sources than streams.

**On 90 machines.** How long does the main job take with those changes, alternately with `724bd113` on the same machines, and do the clients keep their p99? The seconds of p99 have never shown on 30 hosts, so that needs the job's own size.

## The answer

**The tail is bounded, but the main job still misses its targets, and clients' p99 is no better.** With 9 GB a member the shrink took 52 s, where 0.6.0 took 74, of which 28 were a tail behind one receiver. No run of the new builds had a tail of over 5 s.
In that pair more addresses fell behind than with 0.6.0. With 3 GB, 0.6.0 had no long tail, and was quicker: 21.0 and 21.8 s against 22.9 and 25.1, at like latencies. The best rate is 7 to 9% lower at both sizes. No request failed or had an unknown fate in any run, and every key read back right.

## 30 machines

One run each, from 30 members to 18 under 50,000 writes/s. In the last three, `withhold.py` took 60% of the processors of two receivers from 5 s on, and one of those had a gateway.

| Build | Adds | GB | Shrink, s | Over the limit | The median address's write p99: before; worst 5 s, ms | The worst address's |
|---|---|---|---|---|---|---|
| `317ef29d` | | 77 | 33.4 | 1.87 | 44; 99 | 135 |
| The same, with no deletion | | 77 | 31.6 | 1.95 | 54; 135 | |
| `280ceb39` | Clients leave a starved host, and streams are freed early | 64 | 34.7 | 2.17 | 41; 145 | 1,171 |
| `8ffcbdd6` | The pace's estimate, and the throttle | 64 | 28.9 | 1.83 | 127; 253 | 1,417 |
| `679b6396` | Copies move by recent speed, and others lead a starved member's shards | 65 | 30.2 | 1.79 | 135; 276 | 1,597 |

In the last two, a leaver had lost over half of its processors by itself before the shrink, and in the last a receiver had too. So the rows don't isolate the changes. Each change's own gain is from the simulator or one machine:
[receivers](slow-receivers.md), [sources and streams](when-leavers-are-the-limit.md), [the pace](pace-of-a-slow-machine.md) and [clients](hosts-that-cannot-keep-up.md).
The pace's entry also says what a receiver waits for, and why the deletion is nearly innocent of the fall.

## 90 machines

`ebb-measure machines --clients 18 --pool 1000` ran in this order on one set of machines, with 4 cores and 4 GB of free memory each. Their traffic passes through tunnels that use those cores, and their processors differ by up to two times.
Nothing was slowed on purpose. Their hosts withheld 3 to 6% on average, and 25 to 55% from the worst machine, which changed from run to run. 0.6.0's best rate was a quarter lower there than on those of [the first table](where-the-time-goes.md).

`8a41cc67` is the product as it ships. `f796b3ed` lacks its [limit on the queue](bugs/copies-queue-grows-with-slow-clients.md), which that run led to. *Eight* is `f796b3ed` with eight streams to the end.

| Build | GB a member | Shrink, s | Best 2 s, GB/s | Over the limit | 90% to the end, s | The median address's write p99: before; worst 5 s, ms | The worst address's | Most addresses over 1 s | Replica sets |
|---|---|---|---|---|---|---|---|---|---|
| 0.6.0 | 9 | 74.4 | 13.0 | 2.58 | 28.5 | 73; 180 | 3,703 | 3 | 60 |
| `f796b3ed` | 9 | 45.0 | 12.7 | 1.29 | 4.0 | 123; 2,114 | 11,076 | 13 | 59 |
| 0.6.0 | 3 | 21.0 | 11.4 | 1.71 | 2.4 | 102; 176 | 2,638 | 2 | 60 |
| Eight | 3 | 20.7 | 13.2 | 1.72 | 0.8 | 138; 1,294 | 5,734 | 12 | 60 |
| **`8a41cc67`** | 3 | 22.9 | 10.3 | 1.82 | 1.7 | 129; 179 | 4,080 | 2 | 63, as before it |
| 0.6.0 | 3 | 21.8 | 10.9 | 1.57 | 1.9 | 123; 175 | 4,555 | 4 | 60 |
| **`8a41cc67`** | 9 | 52.4 | 12.1 | 1.50 | 5.0 | 103; 721 | 9,503 | 6 | 70 |
| **`8a41cc67`** | 3 | 25.1 | 10.0 | 1.94 | 2.6 | 84; 176 | 3,293 | 2 | 54 |
| Target | | | No lower | 1.25 | 2 | 1.5 times | 3 times the median | | 60 |

The windows leave out the deletion's. **The ratio to the limit flatters the new builds.** The limit is the bytes at the best rate, plus the p99 of the deletion's window for the restart, and their backlogs raised that p99 to 7 or 8 s.
With 1 s for the restart in all three, the runs of 9 GB took 2.7, 1.6 and 1.8 times their limits.

The limit on the queue cost 5% of the best rate, and 7 s, in one pair of runs. It took the median address's p99 before the deletion from between 400 and 710 ms to between 210 and 330. Eight streams to the end took as long as 0.6.0 in their one run, and had the shortest tail. No run of 3 GB differs from it in only that.

## Where the time goes

This is the run of `8a41cc67` with 9 GB. It took **52.4 s, against a limit of 29**, which is 342 GB at 12.1 GB/s and 1 s for the restart.

| Phase: seconds until | Half | 90% | The last | The long tail | 0.6.0's |
|---|---|---|---|---|---|
| Leavers are excluded | 0.2 | 0.2 | 0.2 | 0 | 0 |
| Receivers have their copies | 43.4 | 47.4 | 51.2 | 3.8 | 28.0 |
| Leavers are drained | 43.8 | 46.8 | 50.5 | 3.7 | 21.8 |
| Leavers are verified | 50.9 | 50.9 | 50.9 | 0 | 21.4 |
| Volumes are destroyed | 51.1 | 51.1 | 51.1 | 0. `converged` came 1.3 s later | 21.0 |

The receivers' row is from samples of `ebb shards`, on the benchmark's clock, and the others are from the ledger.

| Writes of all addresses, ms | Before | 0 to 18 s | The deletion's 5 s | 23 to 52 s |
|---|---|---|---|---|
| Typical, in each 5 s | 26 | 69 to 92 | 627 | 34 to 106 |
| Slowest 1% | 134 | 1,229 to 5,243 | 6,849 | 2,474 to 9,175 |

| Share of 4 cores, up to the 90% | Computing in Ebb | Sending: the kernel and the tunnel | Withheld | Waiting for the disk | Idle |
|---|---|---|---|---|---|
| Receivers | 21% | 45% | 5% | 5% | 25% |
| Leavers | 16% | 29% | 3% | 2% | 50% |

| Seconds | 2 to 12 | 12 to 18 | 20 to 34 | 34 to 40 | 40 to 44 | 44 to 50 |
|---|---|---|---|---|---|---|
| GB/s into all receivers | 11.3 to 10.5 | 10.1 to 9.2 | 9.0 to 7.8 | 7.2 to 5.4 | 3.2 to 1.6 | 0.7 to 0.4 |
| Receivers still copying | 54 | 54 to 53 | 54 to 53 | 50 to 45 | 32 to 15 | 6 to 4 |

**Why the last ones were last.** Three of the last four had a gateway, and the fourth had lost 35% of its cores. They took in 50 to 77 MB/s, which is what one connection carries, from leavers that were mostly idle.

## What stands in the way

- **The rate sinks by 30% while all receivers still copy.** Up to half of the receivers had a gateway at some time, and those took in 150 MB/s against the others' 222. Streams also fall from seven to four in the second half.
- **A last copy has one connection.** It takes about 4 s, so the tail can't reach 2 s with shards of 275 MB. More connections need a new message, which format 3 doesn't allow.
- **A gateway's host has nothing to spare.** Before any shrink, its one event loop runs for 0.45 to 0.50 s of each second, and stands in the run queue for 0.42 to 0.55. An address whose mean passes 100 ms fills its pool, and falls behind until the copies end.
- **The pace doesn't see that.** It stayed at 96% where 0.6.0's fell to about 78%, which probably explains why more addresses fell behind. A member leaves out slow followers' shards, but compares the rest with a calm latency that includes them.
  The time between a gateway and a member, and in a client's pool, is in neither.
- **Moving a client helps little when every host is that near its limit.** The leader handed clients on eight times in that run, and two addresses were seen at three hosts each. A new host's loop soon lagged as the old one's had, and an address with a backlog stayed at both for over 20 s.
  The throttle came 10 s or more after the first addresses had fallen behind.

The next thing to try is one measure of the tail for the pace and the leader, and a lower rate from the start for every host that has a busy gateway.

## Through faults

`measures/main_job_through_faults.py` ran once through each fault on one machine, on `8a41cc67`, with 4 GB of values in place of 8. Every answer was right, and every write read back. Other tests and a build ran beside the last four.

| Fault | Converged, s | Longest stall, s |
|---|---|---|
| Only the deletion | 15 | 0.8 |
| `death` | 23 | 1.0 |
| `zone-crash` | 34 | 2.2 |
| `silent-zone` | 31 | 3.1 |
| `power-cut` | 33 | 9.3 |
| `slow-zone` | 74 | 9.9 |
| `hung-disk` | 47 | 7.3 |
| `overload` | 26 | 5.9 |

The two sittings held 148 cores for 48 minutes, and 436 for 56.

## After the pace was mended

**The question.** [One measure of the tail](bugs/pace-tolerates-too-much.md) should slow the copies where 0.6.0 slowed them. Do as few addresses then fall behind as with 0.6.0, and what does it cost in time?
The regression showed only on 90 machines with 9 GB a member, so nothing smaller can answer that.

**The answer.** No address fell behind for long, and the shrink took 5% longer than 0.6.0's. These were other machines than above, with the same set-up, and each build ran once, the new one first. It had the members' figures of the pace in its log.

| Build | Shrink, s | Best 2 s, GB/s | 90% to the end, s | The median address's write p99: before; worst 5 s, ms | The worst address's: before; worst 5 s | Longest stall of a slot, s | Replica sets |
|---|---|---|---|---|---|---|---|
| `6203a65e` | 48.7 | 11.7 | 2.8 | 61; 168 | 89; 1,057 | 1.4 | 60 |
| 0.6.0 | 46.2 | 12.7 | 4.3 | 127; 215 | 2,900; 5,898 | 6.2 | 60 |

The new build's 1,057 ms is the window just after the deletion's. In every other it stayed under 280. But its machines were calmer when it began, with no address over 89 ms, so this pair doesn't show that the fix alone did that.
It shows that the regression didn't return where 0.6.0 itself fell behind. The median address still rose 2.7 times, against the target of 1.5. No request failed, and all 51.5 million keys read back right in both. The 436 cores were held for 29 minutes.
