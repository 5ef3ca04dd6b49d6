# Slow machines on the rig

## The problem

On 90 machines, a few that lost half of their processors [held up a shrink and two addresses](where-the-time-goes.md). The question was what real processes do
when a machine slows in mid-drain, against a known limit, and what each change to that gains. The target is 1.25 times the roofline with one machine in ten slowed.

**The target is missed.** At `679b6396` it took 1.6 to 1.7 times on capped links, and 2.8 to 5.3 times on capped disks. Neither differs from 0.6.0 by more than the runs differ among themselves.

## The method

`ebb-measure rig light-links` and `light-disks` shrink 20 members to 12. They have 256 shards, and 1.25 GB moves. Links carry 8 MB/s, or disks 12 MB/s. Five addresses send 1,500 writes/s,
or 500 on disks. A run takes 80 s, 7 GB and 5 cores. `--slow` names who is slowed once 30% of the bytes have moved, and the host is drawn at random. One in ten is a receiver and a leaver.

| Question | Chosen | Not chosen |
|---|---|---|
| Taking 60% of a host's processors | A CFS quota of two thirds of what the host was just using, as if it had been 60% busy, like the real receivers | A fixed number of cores, which would bind one build and not another. Freezing it in turns, which would add delay and take no capacity from a mostly idle host |
| The roofline | All receivers at their caps until the slowing, and at their new caps after it. Clients' bytes are left out | Lowering it for lost processors. The estimate was 1.6 MB/s for a host that went on to take in 4 to 6, so those cases are judged by the full caps |
| A busy real machine | The rig's cgroup gets the highest weight while it is timed. Write p99 before the shrink fell from 56 to 89 ms to 12 or 13 | Equal weights |
| When a receiver has finished | When `ebb shards` first shows its last new replica as full | `status`, whose count of replicas includes orders |
| The best rate | The best 2 s between samples of `status` that show news | Any two samples, since a stale first one overstates it |

The real machine's load average was 163 to 394 on 32 cores, and write p99 before the shrink was 7 to 190 ms. The kernel's threads for the loop devices are outside the rig's cgroup,
so **the disk cases are the noisiest,** and some of their sidelining may be the rig's. No answer was wrong, and no request failed, in any of these 70 runs.

## 0.6.0

| Slowed | Over the roofline | 90% to the end, s | Moved over the least | Replica sets, from 16 | Sidelined | Worst write p99, ms | Worst address over the median |
|---|---|---|---|---|---|---|---|
| Links, not slowed | 1.60, 1.62, 1.57 | 0.6, 0.9, 0.3 | 1.00, 1.01, 1.00 | 14, 14, 14 | 0, 0, 0 | 77; 70; 65 | 1.3, 1.3, 1.2 |
| Links, a receiver | 1.57, 1.56, 1.55 | 0.4, 0.9, 0.9 | 1.01, 1.00, 1.00 | 14, 14, 14 | 0, 0, 0 | 938; 47; 50 | 1.1, 1.3, 1.2 |
| Links, a leaver | 1.67, 1.61, 1.67 | 0.6, 0.6, 0.5 | 1.01, 1.00, 1.01 | 14, 14, 14 | 0, 1, 1 | 328; 157; 105 | 1.2, 1.2, 1.4 |
| Links, a gateway's host | 1.92, 1.66, 1.85 | 2.9, 1.1, 1.0 | 1.00, 1.00, 1.18 | 14, 14, 19 | 0, 0, 1 | 131; 107; 856 | 2.0, 1.7, 6.7 |
| Links, one in ten | 1.77, 1.59, 1.70 | 1.6, 0.4, 1.2 | 1.01, 1.00, 1.01 | 14, 14, 14 | 1, 1, 0 | 125; 87; 489 | 1.2, 3.0, 1.2 |
| Processors, a receiver | 1.63, 1.63, 1.56 | 0.7, 1.1, 0.5 | 1.00, 1.00, 1.00 | 14, 14, 14 | 0, 0, 0 | 215; 399; 553 | 1.1, 1.2, 1.2 |
| Processors, a leaver | 1.60, 1.62, 1.61 | 0.6, 0.6, 0.6 | 1.00, 1.00, 1.00 | 14, 14, 14 | 0, 0, 0 | 88; 498; 96 | 1.5, 1.2, 1.8 |
| Processors, a gateway's host | 1.69, 1.65, 1.59 | 0.9, 0.9, 0.7 | 1.00, 1.00, 1.00 | 14, 14, 14 | 0, 0, 0 | 311; 172; 255 | 1.2, 1.4, 1.3 |
| Processors, one in ten | 1.65, 1.62, 1.63 | 1.3, 0.6, 0.9 | 1.00, 1.00, 1.00 | 14, 14, 14 | 0, 0, 0 | 618; 930; 578 | 1.2, 2.1, 1.8 |
| Disks, not slowed | 2.40, 2.53, 2.30 | 1.4, 1.7, 1.1 | 1.00, 1.00, 1.00 | 14, 14, 14 | 0, 0, 0 | 481; 594; 338 | 2.8, 2.0, 1.8 |
| Disks, a receiver | 3.68, 5.30, 2.33 | 8.1, 16.7, 1.6 | 1.00, 1.18, 1.00 | 14, 21, 14 | 1, 1, 1 | 934; 1,499; 848 | 2.1, 2.2, 2.8 |
| Disks, a leaver | 2.80, 3.24, 2.96 | 1.9, 0.7, 1.4 | 1.01, 1.02, 1.01 | 14, 14, 14 | 0, 0, 0 | 1,221; 598; 614 | 5.0, 20.0, 3.8 |
| Disks, a gateway's host | 2.35, 5.45, 4.76 | 2.2, 19.5, 15.2 | 1.00, 1.20, 1.18 | 14, 22, 21 | 1, 3, 1 | 930; 3,686; 1,466 | 2.4, 2.1, 2.4 |
| Disks, one in ten | 4.77, 4.57, 3.11 | 20.9, 12.3, 5.5 | 1.01, 1.19, 1.00 | 14, 19, 14 | 1, 1, 1 | 655; 2,089; 1,335 | 1.7, 1.7, 2.5 |

## The changes

The runs were not alternated with those above, and most cells are one run. So only a large gain would show. `a51f215c` was a development build.

| Commit | What it adds |
|---|---|
| `280ceb39` | A copy frees its stream early, and [clients leave a starved host](hosts-that-cannot-keep-up.md) |
| `8ffcbdd6` | [The pace sees long waits, and a slow machine is throttled](pace-of-a-slow-machine.md) |
| `a51f215c` | [Copies move by each receiver's recent speed](slow-receivers.md) |
| `679b6396` | Others lead the shards of a starved member |

| Slowed | Commit | Over the roofline | 90% to the end, s | Moved over the least | Replica sets, from 16 | Sidelined | Worst write p99, ms | Worst address over the median |
|---|---|---|---|---|---|---|---|---|
| Links, not slowed | `280ceb39` | 1.60 | 0.4 | 1.00 | 14 | 0 | 138 | 1.2 |
| Links, not slowed | `679b6396` | 1.62 | 0.3 | 1.00 | 13 | 0 | 144 | 4.0 |
| Links, a receiver | `8ffcbdd6` | 1.55 | 0.6 | 1.00 | 14 | 0 | 141 | 1.2 |
| Links, a leaver | `679b6396` | 1.63 | 0.3 | 1.01 | 12 | 1 | 216 | 1.2 |
| Links, a gateway's host | `280ceb39` | 1.69 | 2.5 | 1.00 | 14 | 1 | 252 | 4.9 |
| Links, a gateway's host | `8ffcbdd6` | 3.01 | 19.4 | 1.00 | 14 | 1 | 214 | 4.3 |
| Links, a gateway's host | `a51f215c` | 1.64 | 1.6 | 1.00 | 14 | 0 | 122 | 2.5 |
| Links, a gateway's host | `679b6396` | 1.53 | 0.4 | 1.01 | 16 | 0 | 618 | 2.5 |
| Links, one in ten | `679b6396` | 1.69, 1.61, 1.66 | 1.0, 0.4, 0.2 | 1.01, 1.01, 1.01 | 14, 13, 13 | 0, 1, 0 | 111; 163; 909 | 1.2, 1.2, 1.2 |
| Processors, a receiver | `8ffcbdd6` | 1.63 | 0.5 | 1.00 | 14 | 0 | 1,090 | 1.4 |
| Processors, a gateway's host | `280ceb39` | 1.61 | 0.7 | 1.00 | 14 | 0 | 799 | 4.3 |
| Processors, a gateway's host | `679b6396` | 1.68, 1.60 | 1.6, 0.1 | 1.00, 1.01 | 9, 16 | 0, 0 | 83; 179 | 2.2, 3.1 |
| Processors, one in ten | `679b6396` | 1.70 | 1.5 | 1.00 | 12 | 0 | 234 | 1.1 |
| Disks, not slowed | `8ffcbdd6` | 2.03 | 1.1 | 1.00 | 14 | 0 | 602 | 2.0 |
| Disks, not slowed | `a51f215c` | 2.30 | 1.0 | 1.01 | 13 | 0 | 532 | 2.3 |
| Disks, a receiver | `280ceb39` | 5.19 | 21.8 | 1.01 | 14 | 1 | 1,778 | 1.7 |
| Disks, a receiver | `8ffcbdd6` | 5.07 | 16.4 | 1.19 | 22 | 1 | 3,162 | 2.1 |
| Disks, a receiver | `a51f215c` | 10.21, 7.05 | 22.9, 9.7 | 1.24, 1.42 | 20, 29 | 2, 4 | 7,176; 5,210 | 2.6, 1.6 |
| Disks, a receiver | `679b6396` | 5.34 | 16.0 | 1.19 | 22 | 1 | 4,063 | 1.7 |
| Disks, a leaver | `679b6396` | 2.38 | 2.7 | 1.01 | 14 | 0 | 860 | 2.7 |
| Disks, one in ten | `8ffcbdd6` | 2.97 | 3.6 | 1.02 | 14 | 1 | 1,028 | 2.3 |
| Disks, one in ten | `679b6396` | 2.82, 5.26, 5.21 | 1.0, 23.1, 14.7 | 1.01, 1.01, 1.20 | 14, 14, 23 | 0, 1, 1 | 1,368; 1,294; 1,917 | 1.3, 1.7, 1.2 |

No change made a shrink clearly quicker here. With a slowed receiver's disk, all five runs took 5.1 times the roofline or more, where 0.6.0 took 2.3 to 5.3. The two of `a51f215c` were the worst of all.

With a starved gateway's host, the worst window's p99 was 83 and 179 ms at `679b6396`, against 172 to 311. But the worst address stood out more, at 2.2 to 4.3 times the median against 1.2 to 1.4.
In the two runs that show the address moving, that took 5 to 10 s, and the window of the move was its worst.

Later commits, among them `7007c942`, `b7b90b3b` and `4c0d5435`, were not measured here.

## What stands in the way

- **Leavers send nearly everything.** With nothing slowed, all 8 sent 7.8 of their 8 MB/s from the second second to the end. The 12 receivers took in 5.4, and sent 0.3 to 1. That alone makes 1.5 times the
  roofline, and it leaves the other receivers room to hide a slow one. A third of the bytes would have to come from replicas that stay, and [each such copy needs a comparison](comparing-beside-copies.md).
- **Copies fill a slowed disk, and its member is sidelined.** That took 2 to 3 s, with syncs of 200 to 800 ms. In about half of the runs the member was then emptied, which moved 1.2 times the least and opened 3 to 7 replica sets.
  Comparisons then held the proof for 12 to 20 s after the last byte.
- **An emptied member is filled again before the leavers have gone.** In both such runs of `a51f215c`, the bytes left rose from 0 to 250 and 525 MB while the proof waited. In the first, all of that went onto the slowed disk, which had
  been idle and so looked well. It was sidelined again, and the shrink took 90 s. Whether 0.6.0 can do the same wasn't established.
- **`converged` waits for a sidelined member.** In several runs the leavers had gone after 23 to 26 s, and `status` was converged 20 s later, once the member was reinstated. The rig prints both times.

## A wrong guess

We expected lost processors to make the tail that real machines showed. They made none, in any release. At 8 MB/s a copy needs little of a host's time, and the quota slows its requests instead. On the real machines
most of the time went into the kernel's tunnels, which the rig doesn't have. So use those cases for clients' latency, and the link and disk cases for the tail.

## Faults

[A script](../experiments/slow-machines-on-the-rig/) injected faults while copies and clients moved, and then compared all replicas. The rig checked every answer, and read back every acknowledged write. Nothing was lost or wrong, and no process panicked.
Each row is one run, so this is little evidence about rare orders of events.

| Code | Slowed | Faults |
|---|---|---|
| `280ceb39` | A gateway's processors | A pause of a host, and a kill of its gateway |
| `280ceb39` | A receiver's link | Two power cuts of all 20 hosts |
| `a51f215c` | Two receivers' links | Three kills, two pauses and two power cuts of single hosts |
| `a51f215c` | The same | Three cancels, each with a new shrink; three receivers left with 20 MiB to 3 GiB; a kill of the leader |
| 0.6.0 to `679b6396` | A gateway's processors | An upgrade in mid-drain, and its rollback afterwards. The members changed over only after the shrink |
| The same | Nothing | Under a `drainRate`: an upgrade with 398 MiB left, its rollback with 222, another upgrade with 83, and its rollback |

Two more runs of the upgrade were stopped before their checks. In one the links were too slow to fetch the program, and in the other the script missed the rollback's end.
No upgrade was tried while copies were moving away from a slow receiver.
