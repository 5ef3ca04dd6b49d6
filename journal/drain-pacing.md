# Drain pacing

The mechanism described here has been replaced. [machine-pace.md](machine-pace.md) says by what, and why.

## The problem

Copies and clients share disks, network and cores. Unpaced, a drain takes all three and client latency
rises. A fixed cap has to be guessed for each kind of hardware and load, and a safe guess is slow.

## Options

| Option | For | Against |
| --- | --- | --- |
| A fixed cap (`drainRate: 50MiB`) | Predictable | Right for one load on one machine |
| Each member backs off by its own latency | No messages | A copy also slows its source's clients, and those of every member on the same disk, which the receiver never sees |
| **One budget for the cluster, moved by the clients' mean latency** (`auto`) | Sees every effect of the copies | Reacts in 250 ms steps, and a mean hides a tail |

The first and the last are built. Members already send a count of requests and their total time in each
heartbeat, so the signal costs nothing. The latency from before the drain is committed with the plan:
a leader elected halfway, as after a mass deletion, has no calm period of its own to measure.

The budget starts high. Starting low and growing is the usual way, but a small shrink is
meant to be over in six steps. It has a floor, because latency can rise for reasons that have nothing to
do with copies, and the drain must still end.

The first rule let mean latency rise by 2 ms over its calm value. Under a light load that is about 3 ms,
which any fast drain passes, so the budget fell although the latency was harmless. Now a mean under 5 ms
is never a reason to slow down.

## `auto` against fixed caps

15 to 9 members, 1 GB of 1 KiB values, 2,000 writes/s, on one otherwise idle 32-core machine with one disk. Two
runs of each, with two copies running into every receiver. Write p99 before the shrink was 1.6 to 2.5 ms.

| `drainRate` | Shrink time | Write p99, worst window |
| --- | --- | --- |
| 25MiB | 6.08 and 6.12 s | 9 and 16 ms |
| 100MiB | 1.59 and 1.69 s | 29 and 39 ms |
| 2GiB, in effect no cap | 0.76 and 0.84 s | 52 and 135 ms |
| `auto` | 1.26 and 1.04 s | 28 and 21 ms |

`auto` was both faster and gentler than the cap nearest to it. It shares its budget among those still
receiving, so it has no slow tail, which explains the time; two runs are too few to trust the p99. No
setting gave both 1.5 s and a p99 of 15 ms.

## Rate against latency on a shared disk

The signal is now the mean plus 2.5 standard deviations ([what-limits-the-drain.md](what-limits-the-drain.md)), and the budget is spent as a
number of copies, one for each 96 MiB/s. Each copy waits for the disk after every piece, so their number bounds what is queued in front of the logs, which
a rate doesn't. With that number fixed, 90 to 54 with 4 GB under 150,000 writes/s gave:

| Copies at once | Drain, MB/s | Write p99, ms |
| --- | --- | --- |
| 12 | 731 | 29 |
| 16 | 750 to 795 | 35 to 37 |
| 32 | 1,053 | 49 |

To choose the constants, two sets were timed alternately, five times each, with 3 GB and 12 s of load first:

| Tolerated; first budget; syncs at most this far apart | Drain, MB/s | Write p99 before, ms | In the worst window |
| --- | --- | --- | --- |
| **1.8 times; 1,400 MiB/s; 7 ms** (chosen) | 251, 907, 812, 814, 975 | 17, 19, 34, 20, 20 | 62, 35, 54, 37, 42 |
| 1.5 times; 1,100 MiB/s; 5 ms | 647, 557, 511, 741, 553 | 14, 16, 18, 16, 20 | 30, 34, 31, 38, 35 |

The gentler set gives up a third of the median rate for 8 ms, and still misses 25 ms. Both about double the p99. Ninety logs on one disk have a p99 of 14 to 20 ms
before any copy starts, and the first 0.4 s of every shrink, in which the leavers hand over their primaries, was mostly at 30 to 47. We found no setting that met 25 ms, so we kept the quicker one.

Aiming at 1.8 times puts the worst window just over twice, so we also tried 1.55 alone, alternately, with 4 GB and 25 s of load first. It drained at 766, 681, 710 and 678 MB/s
against 978, 970, 778 and 863. Its worst windows were 39, 37, 35 and 41 ms against 39, 39, 41 and 50. A fifth of the rate bought about 3 ms, so 1.8 stayed.

With 8 GB we couldn't tell settings apart. Six single runs of these and others (256 shards, a shorter nap) gave 265 to 765 MB/s, each with a stall of 0.4 to 1.9 s
somewhere, and the order followed the disk's state.

## A new leader started every copy at once

In the main job the worst window was nearly always the first, from a 2 s spike to between 100 and 180 ms. We blamed the first budget, and lowered it to no effect. Timing
each copy showed some taking 5 s, against a usual 0.55. The shrink had moved the coordinators' leader. The new one's first window held no requests, which meant
"no clients", which meant no limit, and copies that have begun can't be called back. A cluster that has had clients now needs 2 s of silence (9b01ffa). In the ten runs
above, copies took 0.2 s at p99, apart from the one on a slow disk.

## A cap below the write rate

A drain under a low cap never ended, while `status` gave a time left. We took it for data growing faster than it moved. That happens, but
ends eventually. What never ends is a copy whose log overflows: the primary keeps only so much for it, and the copy then starts again.
With two shards of 16 MiB, a cap of 2 MiB/s and 45 MB/s of overwrites, 125 MB had been copied after 60 s, and all 32 MB were still left.

| Option | Why not, or why |
| --- | --- |
| Keep all the log, on the primary or on the receiver | A low cap could then fill a disk |
| Raise the cap by a multiple of the write rate, always | The cap would never be what was asked for |
| **Lift it for a receiver once half the log's room is used** | It holds until it must yield, and disk use stays bounded. That drain now takes 2 s |

The leader counts the growth of the primary's log since the copy began. Its size alone would count unflushed writes from before.

For growth, the cap stays. With `x` bytes added to what is left for each byte copied, a drain takes `(e^x - 1) / x` times as long, and
the time left now says so. From `x = 2` on, `status` names the cause instead.

## How many copies at once

A copy that a crash cuts starts again, so each one in flight is half a shard wasted, on average. One at a
time leaves the receiver idle for two commits and a round trip between copies. So a member takes two, and
more only while they add up to less than 0.1 s of work at its present cap. In the model, a shrink of 90 to
54 then takes 1.09 times the ideal, and a kill halfway wastes 5% of the bytes.

The limit of 24 copies into a host counts copies, not bytes. With 1,000 members on 15 hosts and a cap of 64 KiB
each, it left most receivers idle, and `ebb measure thousand` took 96 s. A trial that let every receiver have one
copy whenever its cap is under 1 MiB/s took 50 s.

## One slow member

The plan gives every survivor the same share, so one disk at a tenth of the speed would make the whole drain
ten times as long. The leader compares receivers over 5 s, and plans around one that is four times slower
than the median. In the model (30 to 20 members, one of them at a tenth of the speed) the drain then takes
25.8 s, against an ideal of 21.8 s with no slow disk. The slow member still finishes the two copies that it
has begun, so a drain with few, large shards can still end on it. [real-machines.md](real-machines.md) has runs with
a real slow disk, and why the budget's bounds grow with the number of machines.
