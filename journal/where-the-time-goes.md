# Where the time goes at full size

The questions were where each machine's time goes in the main job, and whether 0.6.0 keeps every write when 90 separate machines lose power at twice the load.
One machine can't answer them, since there all members share one disk and no packet waits. The scripts that made the figures are in [experiments/where-the-time-goes](../experiments/where-the-time-goes/).

## 1. The table

One run of `724bd113`: `ebb-measure machines --clients 18 --pool 1000 --plain-copy 2GB`, by the default route. It shrank 90 members of 9 GB to 54 under 150,000 writes/s, and deleted every pod at 13.4 s.
Each machine had 4 cores and about 4 GB of free memory. `gauge.py` sampled each twice a second, `stages.py` sampled `status`, and `phases.py` made the figures. No request failed, and all 51.5 million keys read back right.
The machines' traffic passes through tunnels that use their own cores, and their hosts withheld a tenth of those on average, and up to 60%.

| How long | Seconds | How it was counted |
| --- | --- | --- |
| **Request to converged** | **39.7** | 343 GB moved, which is the least possible |
| The limit, by the best rate | 20.5 | 343 GB at 17.3 GB/s, the best 2 s of this run, and 0.7 s for the restart, which was the p99 of its window. It assumes that the machines could keep that rate |
| The limit, by processors | about 10 | A receiver spends 3.2 core-seconds on a GB, and has 2.1 cores left beside its clients. That is extrapolated from 301 MB/s to 660 |
| A plain copy, with no clients | 29 to 72 | 222 MB/s into the median receiver, and 89 into the slowest. It is no limit, since Ebb gives slow receivers less |

| Phase: seconds until | Half | 90% | The last | The long tail |
| --- | --- | --- | --- | --- |
| Leavers are excluded | 0.2 | 0.2 | 0.2 | 0 |
| Receivers have their copies | 28.9 | 30.9 | 36.9 | 6.0 |
| Leavers are drained | 30.0 | 34.5 | 37.4 | 2.9 |
| Leavers are verified | 38.0 | 38.0 | 38.0 | 0, but the median one waited 8 s for the last |
| Volumes are destroyed | 38.3 | 38.3 | 38.3 | 0. `converged` came 1.4 s later |

| Writes, ms | Before | 0 to 13 s | The deletion's 5 s | 18 to 40 s |
| --- | --- | --- | --- | --- |
| Typical, in each 5 s | 18 | 32 to 45 | 55 | 19 to 42 |
| Slowest 1%, in each 5 s | 114 | 206 to 305 | 680 | **668 to 3,113** |
| The same, at the median address | 86 | 127 to 176 | 657 | 109 to 226 |

| Share of 4 cores, up to the 90% | Computing in Ebb | Sending: the kernel and the tunnel | Withheld by the host | Waiting for the disk | Idle | The disk was busy |
| --- | --- | --- | --- | --- | --- | --- |
| Receivers | 18% | 40% | 10% | 4% | 28% | 40% of the time |
| Leavers | 17% | 27% | 9% | 2% | 45% | 27% |
| Receivers, before the shrink | 13% | 25% | 12% | 2% | 48% | 20% |

A receiver had copies arriving for 92% of that time, and had finished for 7%. So its idle share is spent inside running copies. Its copy threads ran on 0.18 cores, and stood in the run queue for 0.69.
How the idle share divides between the pace and TCP's windows wasn't measured. The pace was 97 to 99% before the deletion. It fell to 37% just after it, was 89 to 94% from 18 s to 31, and was 49 to 67% in the last 3 s of copying.

| Seconds | 2 to 12 | 14 to 22 | 22 to 28 | 28 to 30 | 30 to 37 |
| --- | --- | --- | --- | --- | --- |
| GB/s into all receivers | 13.5 to 17.3 | 12.1 to 13.3 | 11.5 to 7.5 | 3.2 | 0.8 to 0.3 |
| Receivers still copying | 54 | 54 | 53 to 46 | 32 | 8 to 1 |

**Why the last ones were last.**
- **Slower machines.** The last three receivers had lost 39 to 56% of their cores. The very last took 6.2 GB, against a mean of 6.4, though it had been slowing since 14 s. Its last copies came from a leaver that was 93% idle,
  while 53 receivers had nothing to do. By the code, a begun copy can move, but hardly away from a machine that was once quick.
- **Waiting for others.** No volume went until the last copy had ended. Seven leavers were drained by 28.7 s, and waited for their proof until 38.0. That is promise 2 at work, since they had shared shards with the late ones.
- **The seconds of p99 came from 2 addresses of 18.** In the same seconds, two gateways' hosts had lost 41 to 60% of their cores. The gateway's one event loop then ran or stood in the run queue all the time, and copies went on into one of those hosts
  at 55 MB/s. Neither address was moved. The record doesn't name an address's gateway, so the pairing rests on the times.
- **The rate fell by a fifth after the deletion,** and never came back. That wasn't traced.

## 2. At the limits

Another run on the same machines had twice the load: 300,000 writes/s and 60,000 reads/s, over 64 connections from each address, with 0.2 GB a member and a capped drain. A zone was cut off for 14 s.
Then all 90 hosts and the control machine lost power and their marks, and started again 3 s later.

| | Result |
| --- | --- |
| Acknowledged writes; keys read back; wrong | 38.8 million; 27.0 million; **0** |
| The shrink | converged by itself, after 88 s |
| Every shard took writes again | 1 to 2 s after the cut, and about 2 s after the hosts started |
| An address's longest stall | 8 to 11 s for 15 of them, then 16, 28 and 29 s. Those three weren't traced |
| Writes of unknown fate | 195,885, all on connections that closed |
| Write p50 over the whole run | 81 to 204 ms |

Both runs together held 436 cores for 18 minutes.
