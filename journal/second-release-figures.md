# Figures of the second release

These were measured before gateways, durable copies and splits, and are kept for comparison.

## The main job

90 to 54 members, 8 GB of 256 B values, 150,000 writes/s and 30,000 reads/s, Zipf 1. The shrink moves 11.4 GB and the coordinators' leader.
Three runs each of `ebb-measure main` and `ebb-measure main-deletion`, alternately:

| | Measured | Target | Met in |
| --- | --- | --- | --- |
| Shrink time | 17.9, 14.4, 11.6 s | | |
| Drain | 639, 795, 984 MB/s | 850 | 1 of 3 |
| Over the disk's first rate | 0.50, 0.64, 0.65 | 0.5 | all |
| Write p99 before | 24, 23, 18 ms | | |
| In the worst window; reads are 1 or 2 ms less | 49, 47, 50 ms | 25 | none |
| The worst over that before | 2.03, 2.08, 2.81 | 2 | none |
| With every pod deleted at half the bytes: shrink time | 20.0, 19.7, 12.6 s | | |
| Deletion until every shard takes writes | 1.36, 1.50, 0.92 s | 2 | all |
| Bytes moved over the least possible | 1.03, 1.03, 1.01 | 1.2 | all |
| Fullest survivor over its zone's mean | 1.03, 1.03, 1.02 | 1.25 | all |

**The shared disk limits both rate and latency.** The clients alone write 250 to 300 MB/s to it, in 10,000 syncs a second, and each write waits
for the slowest of three. A [gentler pace](drain-pacing.md#rate-against-latency-on-a-shared-disk) gives up a third of the rate and still has a p99 of 30 ms.

The load runs for 30 s between loading the data and the request, which lets this machine's disk leave its slow state. On a machine whose disk stayed
in it, the same job drained at 449 MB/s with a worst p99 of 408 ms, and at 268 MB/s with 487 ms when it began after 5 s.

![Latency and bytes left through a shrink in which every pod is deleted](../docs/images/main-deletion.svg)

The plot is of the run that took 19.7 s.

### Against the baseline

`ebb demo -o json --members 90 --to 54 --data 2GiB --rate 150000`, with every pod deleted at half the bytes, timed alternately on a machine of
the same kind that ran nothing else. This shrink begins 5 s after the data is loaded, so it runs in the disk's slow state.

| Four runs each | Baseline, `300997b` | `8575568` |
| --- | --- | --- |
| Shrink time, s | 24.2, 18.4, 14.5, 12.9 | 16.6, 11.0, 10.5, 11.1 |
| Write p99 in the first window, ms | 3,047, 926, 1,761, 532 | 82, 121, 118, 81 |
| In the worst window, the deletion's included | 12,255, 7,733, 3,949, 2,425 | 494, 528, 537, 465 |
| Deletion until every shard takes writes, s | 4.2, 7.1, 2.7, 3.0 | 0.83, 0.74, 0.76, 0.75 |

## Separate machines

Each member has a virtual machine of its own, with 4 AMD EPYC cores, 16 GiB and a disk, set up as in [deploy.md](../docs/deploy.md). There are 5 zones,
and any two machines are about 2 ms apart. Traffic passes through tunnels that use the machines' cores, their speeds differ by a factor of
two, and a few lose 10 to 40% of their processor time to other tenants. Figures are single runs at commit `0e3294c`.

One more machine for each five members runs `ebb bench NAME --data 3GB --rate 10000 --mix get=1,set=5`, at Zipf 1 over keys of its own.
A p99 is the median of those clients' figures. Every shrink retires the host of the coordinators' leader, and every key read back right.

**90 to 54 members**, with 2.08 GB each, 150,000 writes/s and 30,000 reads/s:

| | Undisturbed | Power cut on all at half the bytes | Target | |
| --- | --- | --- | --- | --- |
| Shrink time | 13.1 s | 17.1 s | | |
| Into each survivor, over the whole shrink | 100 MB/s | 81 MB/s | 150 MB/s, or 80% of a plain copy | missed |
| The same, from 10% to 90% of the bytes | 240 MB/s | 103 MB/s | | |
| Write p99 before; in each 5 s of the shrink | 24 ms; 38, 30, 26 | 24 ms; 36, 3,817, 76 | 25 ms; twice that before | missed; met if undisturbed |
| Longest write stall | 0.8 s | 4.3 s, about half of it without power | | |
| Bytes moved over the least possible | 1.01 | 1.16 | 1.2 | met |
| Fullest survivor over its zone's mean | 1.09 | 1.11 | 1.25 | met |

A plain copy into 54 of the machines at once, with no other load, reaches 145 to 353 MB/s, with a median of 270. Ebb comes near that in
mid-drain. **The last few copies limit it:** a copy that has begun stays with its machines unless one is slow enough to be
[sidelined](../docs/health.md#slow-members), and two copies took the last 4 s. The rate in all grows with the survivors, but less than in proportion:

| 2.08 GB a member | Shrink time | Its last 1% | MB/s in all | For each survivor; from 10% to 90% |
| --- | --- | --- | --- | --- |
| 15 to 9 | 6.4 s | 0.7 s | 1,950 | 217; 303 |
| 45 to 27 | 13.5 s | 6.1 s | 2,760 | 102; 257 |
| 90 to 54 | 13.1 s | 5.8 s | 5,380 | 100; 240 |

From 90 to 54, moving 9.3, 36 and 71 GB took 2.3, 6.3 and 13.1 s, which fits 0.4 s plus the bytes over 5.6 GB/s. **By extrapolation, 7.2 TB
would take 21 minutes**, against a target of 15. This assumes the same load, a disk and a link that sustain 270 MB/s into each survivor, and that
data far larger than memory moves as fast as data that fits in it.

**One bad survivor**, from the start of the shrink. Its disk is held to 10 MiB/s and 300 requests a second, or it loses 5% of the packets that it sends.

| | GB a member | Sidelined after | Write p99: before; worst; once sidelined | Shrink time; without the fault |
| --- | --- | --- | --- | --- |
| Slow disk, 15 to 9 | 2.08 | 4 s | 8 ms; 1,942; 9 to 25 | 12.2 s; 6.4 |
| Lossy link, 15 to 9 | 2.08 | 7 s | 14 ms; 422; 12 to 41 | 15.1 s; 6.4 |
| Slow disk, 90 to 54 | 1.02 | 4 s | 29 ms; 868; 28 to 36 | 34.3 s; 6.3 |
| Lossy link, 90 to 54 | 0.62 | 11 s | 36 ms; 110; 27 to 29 | 4.0 s; 4.3 by the fit |

Neither holds the cluster's p99 once it is sidelined. On 15 machines the times include emptying the bad member, and the last 1% took under 1 s.
On 90, the slow disk did hold the last 1%, for 28 s, by finishing four copies. These runs predate the present [rules for slow members](../docs/health.md#slow-members), which have not been measured on separate machines.

## 15 members

| Work | Benchmark | Measured | Target | |
| --- | --- | --- | --- | --- |
| 15 to 9, 1 GB of 1 KiB values, 2,000 writes/s | `small-shrink` | 1.22 and 1.24 s | 1.5 s | met |
| Its write p99 | | 12.4 and 10.5 ms | 15 ms | met |
| 256 B writes for 60 s, 512 clients | `writes` | 142,000 to 158,000/s in four runs | 200,000/s | missed |
| The same, 64 clients 64 deep | `writes` | 362,000 to 399,800/s | 400,000/s | missed |
| One client's writes | `single` | p50 0.72 ms | 1 ms | met |
| Increments of one key | `single` | 258,000/s | 50,000/s | met |
| All killed, until a write is acknowledged | `restart` | 0.10 s | 0.5 s | met |
| `GET`: one client; 512 clients; 64 clients 64 deep | `reads` | 0.25 ms; 481,000/s; 1,920,000/s | | |
| `MGET`; `MSET`, 512 clients | `reads` | 382,000/s; 76,000/s | | |
| `redis-benchmark --cluster`: `SET`; `GET`; `INCR` | `redis-benchmark` | 97,000; 444,000; 105,000/s | | |
| The same, 32 deep | | 628,000; 1,700,000; 920,000/s | | |

With one request a client, latency sets the write rate, and each write waits for the slowest of three syncs on the shared disk. A fifth
run, just after 39 GB had been written to another machine's disk, gave 82,000 and 308,000/s.

| Value size (`values`) | 1 B | 4 KiB | 64 KiB | 1 MiB | 8 MiB |
| --- | --- | --- | --- | --- | --- |
| `SET`/s | 163,000 | 38,500 | 4,490 | 340 | 34 |
| `GET`/s | 585,000 | 287,000 | 99,900 | 2,570 | 251 |

## Other operations

| Work | Benchmark | Time | Write p99 |
| --- | --- | --- | --- |
| Creating 90 members | `operations` | 0.28 s | |
| `status`; `--dry-run` | | 64 ms; 35 ms | |
| A rolling config change under load | | 5.0 s | 158 ms |
| Growing to 150 under load, moving 1.4 GB | | 6.7 s | 135 ms |
| A zone with 622 MB is lost, until 3 full copies, grace period included | `repair` | 17 s | 297 ms |

## Failover

The longest write stall at the main job's load (`failover`). The targets are 0.5 s for a crash and 2 s for a freeze.

| | Crash | Freeze |
| --- | --- | --- |
| A member | 0.07 s | 1.07 s |
| A zone | 0.11 s | 1.13 s |
| The coordinators' leader | 0.30 s | 0.92 s |

Ten minutes of full load, through 94 shrinks and growths, brought no false failover. The longest write stall was 0.45 s (`steady`).

## Scale

**1,000 members** in zones of 100 to 300 shrink to 600, with 1 GB, 10,000 writes/s and a capped drain (`thousand`). The leader's host is retired, a zone is
lost at a quarter of the bytes and brought back, and every pod is deleted at half.

| | Measured | Target |
| --- | --- | --- |
| Creation | 2.2 s | 60 s |
| Until every shard takes writes: from the deletion; from the last pod's start | 3.7 s; 1.8 s | 15 s; 5 s |
| Coordinators' seats that changed hands | 1 | The 1 on the retired host |
| Slowest `status`; slowest `--dry-run`, of 66 each | 0.64 s; 0.73 s | 1 s |

**The control plane** of an idle cluster on 15 hosts (`control-plane`). It is the orchestrator, the operator, the agents and the coordinators.

| Members | 90 | 300 | 1,000 | Growth, for 11 times the members |
| --- | --- | --- | --- | --- |
| CPU, of one core | 7.6% | 10.9% | 22.1% | 2.9 |
| Of which the coordinators' leader | 2.1% | 5.4% | 15.3% | 7.2 |
| Private memory, MiB | 152 | 216 | 322 | 2.1 |
| All traffic, kB/s | 101 | 268 | 822 | 8.1 |
| Traffic to restart every pod, MB | 3.3 | 14.5 | 42 | 13 |

**40 clusters of 90** all shrank to 54 in 45 s, with capped drains and every answer right (`fleet`). With one frozen, the others started within 0.11 s (target: 2 s). Every shard
took writes 15.5 s after all 3,600 pods were deleted. An idle member used 1.8 MiB, 2 threads and 0.05% of a core at most (targets: 16, 6 and 0.2%).
A coordinators' leader misses that, at 1.2% of a core.

[deep-members.md](deep-members.md) has the figures for deep members.

