# Figures of 0.5.0 that weren't measured again

The manual gives only the present release's figures. These left it when 0.6.0 was finished, in the manual's own words. Unless one says otherwise, they are for 0.5.0,
on an idle virtual machine with 32 cores and one disk.

## Small shrinks

With no load, 15 members with 1 GB shrink to 9 in 1.9–2.0 s
(`ebb demo --data 1GB --value-size 1KiB --rate 1 --no-deletion`). The target is 1 s, and the disk alone needs 1.5 s. A
shrink of JSON records takes 0.73 times as long as one of random values, against a target of 0.5
(`regressions/measures/shrink_of_records.py`).

## Through faults

The main job ran once through each of these faults, and lost nothing
(`FAULT=... regressions/run measures/main_job_through_faults.py`).

| Fault | Leavers gone, s | Converged, s | Clients |
|---|---|---|---|
| `power-cut`, fatal to the coordinators' leader (measured before this took `ebb forget`) | 50 | 82 | No writes for 28 s |
| `overload`, 767,000 requests/s | 57 | 57 | 230,000–340,000 writes/s |
| `slow-zone`, 100 ms more for each fsync | 54 | 54 | All writes, up to 2.2 s late |
| `hung-disk` | 39 | 53 | All writes, up to 2.2 s late |

With 0.6.0 and 1.5 GB, a silent zone stalled writes for 1.5 s, against a target of 2. A zone's crash took write p99 to
0.2 s, but its return stalled writes for 1.5 s, against a target of 1. Each ran once.

The next figures come from smaller clusters (`measures/grey_failures.py` and `measures/goodput.py`).

| | Measured | Target |
|---|---|---|
| A frozen member, or a hung disk | Writes stall for 0.3 s | 0.5 s |
| A slow link or zone | Normal p99 within 2.5 s | 3 s |
| Five times the peak of cold reads or scans | 87–104% of the peak is served in time; latency is normal 1 s after the load ends | 80%; 2 s |
| The same with writes | 64–159%, by machine and size | 80% |
| A noisy neighbour | Up to 1.6 times the median | 2 |

## Steady load

Under the main job's load, 90 members spend 110–114 µs on a write, at a p50 of 21–24 ms and a p99 of 61–94
(`experiments/write-cost/steady.py`). Cold caches, wake-ups and fsyncs are
[the limits](rooflines-of-requests.md). TLS between machines [costs peak writes 4%](tls.md#what-it-costs).

## Many members

Each of these ran once, with its files in memory, with 1 MiB a member and 5,000 requests/s
(`regressions/measures/control_plane.py`). Times are seconds.

| Members, hosts | Creation | Deleting every pod | Shrink by two fifths | Growth back | Slowest `status` |
|---|---|---|---|---|---|
| 250, 250, with 0.6.0 | 0.9 | 0.5 | 1.2 | | 0.03 |
| 1,000, 100 | 2.9 | 1.9 | 7.2 | 4.1 | 0.8 |
| 1,000, 1,000, with 0.6.0 | 7.6 | 3.5 | 7.2 | | 2.6 |
| 10 × 90, 90 | 2.7 | 1.3 | | | 0.1 |
| 40 × 90, 90 | 8.3 | | | | |

In one run, those 40 clusters had 1,024 shards each, and shrank to 54 members while every pod was deleted. That freed 36
hosts [in 76 s](bugs/fleet-never-comes-back.md). With 0.6.0, they answer again 16.5 s after the deletion,
for 474 s of processor time. On 32 cores that can outlast the gateway's wait for redis-py, which then gets `UNCERTAIN`.

On a disk, the latest run of `ebb-measure thousand`
[failed before its shrink](bugs/no-leader-among-a-thousand.md).

## Backups

The last three rows come from an overloaded machine (`regressions/measures/backup_costs.py`,
`regressions/loss/backup_through_a_shrink.py`).

| | Measured | Target |
|---|---|---|
| Writes at risk, 90 members | 1.7 s; up to 7.9 through the main job | 5 |
| Cost to clients | 5% of peak throughput; p99 inconclusive | 5%; 1.25 times |
| Restoring tables | 0.2–0.5 of a plain download's speed | 0.8 |
| Replaying the log | 35 MB/s a member | 100 |
| A restoring member's memory | 149 MiB; 195 with tenfold data | Flat |

## A gateway that lacks processors

A gateway that lacks processors was timed on one machine
(`regressions/measures/gateways_on_small_machines.py`, one run each). Held to four cores, it carried the whole load with
a write p99 of at most 147 ms, and no request failed. On two cores it was 7.5 s behind after 20 s. One core carried
40,000 requests/s, at a p99 of 358 ms. So allow a gateway one free core for every 40,000 requests/s.

## Beside Valkey

Thousands of requests a second, and the processor time of one.

| Three runs | Ebb | Valkey | Ratio | Target |
|---|---|---|---|---|
| Writes, 512 clients | 100 (83–106); 136 µs | 58; 76 µs | 1.7 | 2.5 |
| Writes, 64 clients 64 deep | 478 (440–505); 29 µs | 364; 14 µs | 1.3 | 2 |
| Reads, 512 clients | 294 (245–320); 67 µs | 377; 12 µs | 0.8 | 1 |
| Reads, 64 clients 64 deep | 1,733 (1,479–1,817); 9 µs | 3,977; 1.2 µs | 0.4 | 0.6 |

Without a disk, the two ratios for writes reach 2.7 and 2.0. The targets for reads would take
[all 32 processors or more](batching-by-load.md#beside-valkey).
