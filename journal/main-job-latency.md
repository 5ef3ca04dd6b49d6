# Latency in the main job

## The problem

At the baseline, 90 members under 150,000 writes/s had a write p50 of 20 to 30 ms and a p99 near 190 ms before any shrink, used
24 of 32 cores, and fell seconds behind once copies began. `vmstat` showed 250,000 context switches a second and 100 to 300
threads blocked on the disk.

All runs below are 90 to 54 members with 2 GiB and no deletion, one run each, on hosts whose noise was often as large as the effect.
They show directions, not exact sizes. Latencies are write p50 / p99 in ms.

## What we tried, in order

| Change | Before the shrink | Drain, MB/s | Worst window |
| --- | --- | --- | --- |
| mimalloc and 256 KiB write-behind alone | 27 / 219 | 190 | 442 / 3,867 |
| A nap of up to 2 ms in the event loop | 18 / 200 | 303 | 84 / 688 |
| The governor without the nap | 17 / 45 | 127 | 2,097 / 9,896 |
| Both | 20 / 44 | 218 | 29 / 232 |
| Both, with a direct log and 512 shards | 12 / 18 | 249 | 1,032 / 3,637 |
| And syncs spaced 8 ms | 13 / 18 | 377 | 30 / 332 |
| The same, with all members syncing on one 8 ms grid | 14 / 19 | 218 | 2,343 / 6,554 |
| At most 16 copies in the cluster, ungoverned (busy machine) | 21 / 338 | 453 | 23 / 91 |
| Escorted epochs | 16 / 35 | 420 | 21 / 86 |
| Huge pages, and copies throttled harder | 18 / 109 | 353 | 19 / 38 |

- **The nap.** A profile showed wake-ups and tiny sends, not work. While a sync takes milliseconds, the loop now sleeps before it
  waits. Context switches fell from 310,000 to 180,000 a second.
- **The governor.** Flushes, merges and copies of 90 processes queued in front of each other's syncs. Each process now spaces its
  bulk writes by its own syncs' delay. A semaphore shared between processes would bound the queue exactly, but a frozen holder
  would stop the others; we didn't build it.
- **Spaced syncs.** A sync costs three device requests here. Spacing them took 2 cores off the log threads at the same latency.
- **Few copies at once.** With 300 copies running, each took seconds, so every shard held and spilled its log, which was more disk
  work, which made copies slower. That loop is our best explanation of the collapses, which stopped at this size with a cap. It also cut the
  bytes wasted by a mass deletion from 1.16 to 1.03 times the least.
- **Escorted epochs** ([replication.md](replication.md)). p99 stayed near 60 ms even at 95 MB/s, so the tail wasn't bandwidth.
- **Huge pages.** The last window always had a spike of 100 to 190 ms. A profile showed 35 leavers tearing down their memory at
  once. Huge pages removed it, but raised an idle member from 1.7 to 8.9 MiB, so they are allowed only once it holds 8 MiB.
- **The scrub** caused a 250 ms spike every 15 s: members that started together read 500 MB in the same instant. It now has jitter.

## Buffered or direct

Direct log writes (`experiments/storage/direct-log.patch`) gave a drain of about 420 MB/s where buffered gave 340, at the same
latency. But they leave the page cache cold, and the time from a mass deletion until every shard takes writes was 3.6 and 3.9 s
against 1.8 s. We kept buffered. For a drain of many gigabytes with no deletion, direct would probably win, and it is the first
thing to try again, with a way to keep the last window warm.

## Wrong guesses

- **That throttling buys latency.** With copies held to 104 to 127 MB/s, p99 was still 40 to 60 ms and the shrink took 23 to 28 s,
  *longer* than the baseline's 21 to 23 s in the same sitting (`6842ca2`). At 310 MB/s it is 60 to 70 ms. Something other than
  the bytes raises latency during a drain. Candidates are the syncs that each copy makes, and members' peers growing from 4 to 9.
- **That one threshold suits every cluster.** Spacing from 0.4 ms of delay was best at 90 members, and on a busy machine cut 512
  closed-loop clients on 15 members to 33,000 writes/s. It now needs 1.1 ms of lasting delay and a dozen records a sync.
- **That syncing on a shared grid would merge the device's flushes to our gain.** Its one run was the worst of its set.
- **That `nice` keeps builds out of a measurement.** With scheduler autogroups it doesn't.

## Where this ended

The drain was a third of its target and p99 was not held. One 8 GB run fell seconds behind for its first 10 s. Fewer shards helped (428 MB/s with 256,
against 307 with 1,024), but make each copy and each restart of one larger. [what-limits-the-drain.md](what-limits-the-drain.md) takes this further, and
corrects what we believed about the disk.
