# How many streams a receiver runs

## The problem

With a pace for each machine, 30 to 18 took 41 to 55 s on separate machines, no better than the second release's 48 to 50. We had
taken the network for the limit, because a plain copy reached only 180 to 250 MB/s into the median receiver. Then the leader began to log the mean pace.
It sat at its floor, 38 to 45%, for most of a drain. The machines were not the limit. The pace was.

## Method

30 machines of 4 cores, 9 GB a member, 50,000 writes/s, 300 connections a member, every pod deleted at half the bytes. One cluster was shrunk to 18 and
grown back again and again, with other settings each time ([the patch](../experiments/streams/knobs.patch)). Later shrinks move 88 to 104 GB where the first moves 110, so compare rates.
Each row is one run. The machines are noisy: one would lose up to two of its cores to its neighbours for minutes, which doubled every p99 in some sittings. So p50 is the steadier figure.

| Streams into a receiver | Bytes in flight on each | Mid-drain, GB/s | Shrink; GB | Write p50; p99, ms |
|---|---|---|---|---|
| None, before the shrink | | | | 8 to 11; 19 to 27 |
| Paced from 1.5 to 4, mostly 1.5 | 512 KiB | 2.3 to 2.8 | 51.1 s; 111 | 17; 35 to 41 |
| The same, with CUBIC in place of BBR | 512 KiB | 2.5 | 41.6 s; 88 | 15 to 17; 36 to 56 |
| The same | 1 MiB | 3.4 | 45.2 s; 96 | 22; 77 to 96 |
| Paced from 3 to 8 | 256 KiB | 2.4 | 48.2 s; 104 | 17; 35 to 60 |
| 4, unpaced | 512 KiB | 4.1 | 27.9 s; 92 | 22; 46 to 61 |
| 8, unpaced | 512 KiB | 5.7 | 21.6 s; 97 | 28; 75 |
| A noisier sitting, in which a member's own disk no longer delayed its syncs: none | | | | 10; 37 to 66 |
| 8, unpaced | 128 KiB | 3.5 | 40.9 s; 93 | 18 to 20; 48 to 62 |
| 8, unpaced | 256 KiB | 4.5 | 33.6 s; 110 | 16 to 20; 75 to 121 |
| 4, unpaced | 512 KiB | 4.0 | 28.2 s; 89 | 18 to 22; 51 to 180 |
| 8, unpaced | 512 KiB | 5.3 | 24.0 s; 100 | 26 to 28; 96 to 120 |
| A third, with one load machine starved: none | | | | 7 to 9; 38 to 51 |
| **Paced from 3 to 8, mostly 3** | **512 KiB** | 3.6 to 4.4 | 33.1 s; 110. 26.8; 88. 25.6; 94. 29.6; 96 | 15 to 20; 51 to 63 |

Latency has a step and a knee. Any copying at all takes p50 from 10 to 16 ms. From 2.3 to 4.4 GB/s it then barely moves, and past that it climbs.
So the old floor gave up half the rate for 2 ms. We chose 3 to 8 streams, whose floor is just under the knee here. A quicker network is free to go on to 8.
Eight unpaced gave 22 s, at three times the latency. A high `drainRate` also runs eight unpaced, but its one run reached only 3.9 GB/s, at a p50 of 31 ms. Ninety other machines
of ours were reading their data back at the time, perhaps on the same hosts; we didn't repeat it.

Smaller windows were meant to keep queues short. They gain nothing at equal rates, and the last copies, which run alone, crawl: with 128 KiB the last 1% took 9 s.

## Where the latency comes from

We suspected the disk, then the scheduler. It is the network.

| Probe on each machine | Before | At 4.5 GB/s | At 5.7 GB/s |
|---|---|---|---|
| A UDP echo to a neighbour, with no Ebb in the path: p50; p99, ms | 2.5; 8 to 10 | 4.9; 20 | 7.2; 26 to 43 |
| A 4 KiB direct write and sync: p50; p90, ms | 0.7; 1.5 | 1.0; 3 | |

A write takes two round trips, and the second is the slower of two. So the echo alone accounts for a p99 of about 20 ms before a drain and 40 during it.
On these machines no pace meets a p99 of 25 ms, since all of a machine's traffic shares one queue in its tunnel.

**The scheduler was a wrong guess.** A member's main thread waited for a core 35 to 45% of the time while a quarter of the cores were idle. We gave the serving threads
slices of 100 µs, then also put copies and merges in the idle class, then also raised the serving threads to nice -10, switching every 5 s under load. The wait fell by a tenth to a quarter,
and p50 by less than the noise. It is 80 µs for each of 4,000 wake-ups a second, which is what waking a halted virtual processor costs. None of it was kept.
Marking copies' packets as bulk traffic changed nothing either.
