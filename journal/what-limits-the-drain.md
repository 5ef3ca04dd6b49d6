# What limits the drain

## The problem

The main job drained at 300 MB/s on a disk that takes 1,600, and we had blamed the device's cache flushes.

## A model of the disk

`experiments/storage/disk_model.c` runs 90 logs (200 MB/s, a sync every 8 ms) beside 6 bulk writers. Medians of six 2.5 s runs:

| Log | Bulk MB/s | p99 wait, ms |
| --- | --- | --- |
| Buffered, zeroed 512 KiB at a time | 1,105 | 15 |
| Buffered, zeroed 4 KiB at a time | 1,220 | 15 |
| Direct | 1,266 | 14 |
| Direct, all logs on one time grid | 1,240 | 14 |
| Direct, and 4 direct bulk writers | 1,379 | 12 |

So flushes were not the limit, and a grid gains nothing. Block traces of real clusters showed two other things.

- **The disk has a slow state.** After some 20 GB of quick writes, or at the whim of other tenants, every batch takes time in proportion
  to its bytes, at 330 to 550 MB/s. The model falls into it too. It looks like the host throttling dirty pages; we can't see the host.
  The client load takes 300 MB/s of that. This probably explains the collapses that we had put down to too many copies.
- **Fresh memory costs 3 ms a MB** in this VM, so a growing page cache slows a copy. A leaver now uncaches the shards that it has
  handed over. One pair of runs gave 381 against 320 MB/s, which is within the noise.

## Stalls of 30 ms

Probes showed event loops stopping for 30 to 50 ms as a drain or a wave of merges began. We guessed huge pages, then the allocator's
purges. Neither switch removed them, and they happened on tmpfs too. The cause was the kernel's table of descriptors: in a process with
threads, each doubling waits for an RCU grace period. Every process now grows it before its first thread. The 15 to 9 shrink's p99 was
27 to 42 ms before and 17 to 23 after. It reached 10 or 11 with at most 1.5 copies for each survivor and the other last changes.

## Direct or buffered, again

Without a deletion, direct logs drained faster in the pairs that we ran (424 against 332, and 385 against 290 MB/s). But a restart then
reads the log from the device. Flushing all shards in a sweep halves that read, and it was still 1.9 to 2.7 s against 1.0 to 1.2. On the
whole job with its deletion the two tie: 17.0, 11.1 and 10.8 s direct (`89500b6`), 8.3, 21.7 and 11.4 buffered in 16 KiB pieces (`b896df1`).
We kept buffered for the shorter outage.

The first sweeps flushed at full speed, and members that had started together swept together: 1,000 MB/s and a p99 over 100 ms with no
shrink at all. A sweep now advances with the log, and the first comes at a random point.

## Pacing

The floor of 10 MiB/s a member meant that at 90 members the controller never acted, and the mean that it watched hid the tail. It now
watches mean plus 2.5 standard deviations. Tolerating 1.8 times gave about 400 MB/s at a p99 of 45 ms on a fast disk, against 660 to 750
at 58 to 65 ms unthrottled, so we took 2.3. On a slow disk the floor gives about half the saturated rate at half its p99.

Spacing syncs by 6 ms with naps of 1.2 ms, against 8 and 2, took members' own p50 / p99 before a drain from 11 / 21 to 9 / 15 ms, for
about 2 more cores. In the model, shorter spacing costs bulk rate, so we took 7 and 1.2, a pair that we didn't time alone. A finished
sync now also ends the nap; that wasn't timed alone either. [cost-of-a-write.md](cost-of-a-write.md) has what became of the nap.

Halving the default shards rests on single runs: 517 MB/s with 256 against 332 with 1,024.

## What didn't improve

The 8 GB job took 45 s, and 38 s with the deletion, against 36 and 35 before all this. The host was withholding cores in the first. We
have one run of each, so we can't tell a loss from noise. We concluded that the next gain had to come from writing fewer bytes for each
client write. It didn't.

## The kernel's writeback throttle

The device was often far from full while syncs took 20 ms and more. The waiting threads were in the kernel's writeback throttle. A copy or flush
started its writes with `sync_file_range` and didn't wait, which makes them background writes. While the throttle holds one of those back, every
log's write queues behind it. The disk model, with 90 logs syncing every 7 ms:

| Bulk writes | Writers | Bulk MB/s | A log's wait, p50 / p99 ms |
| --- | --- | --- | --- |
| Started and not waited for | 12 | 830 | 20 / 28 |
| **Waited for, 256 KiB at a time** (chosen, 7226f7c) | 12 | 1,319 | 11 / 15 |
| Started and not waited for | 24 | 1,000 | 25 / 37 |
| Waited for | 24 | 1,000 | 11 / 20 |
| Waited for, 128 KiB at a time | 12 | 1,108 | 11 / 14 |
| At idle I/O priority | 12 | 838 | |
| `O_DIRECT` | 12 | 1,927 | 12 / 15 |

The fix is one flag. With the pace counting copies (ffec1b5), 90 to 54 with 4 GB went from 438 MB/s at a p99 near 170 ms to 723 at 26 to 30.

`O_DIRECT` won the model and not the cluster. With 8 GB on one disk, cached copies drained at 395, 431 and 389 MB/s, and direct ones at
404, 300 and 373. So only a copy from another machine is written past the cache. Sparing the log's sync its write of the inode gained about 20% in the model, but
can't be done safely, and we dropped it.

## What is left is the disk's slow state

The device's writes in each second, 90 to 54 under the main job's load, on one machine within 6 minutes. Its short synced write test gave 1,583 MB/s.

| Data; the shrink begins | Device during the drain, MB/s | A sync's median, ms | Drain, MB/s |
| --- | --- | --- | --- |
| 2 GiB; 7 s after the last bulk write | 335 to 399, for 20 s | 10 | 150 |
| The same, with every pod deleted | 283 to 443, for 20 s | 10 | 152 |
| The same again | 341 to 438 for 7 s, then up to 836 | 9, then 5 | 236 |
| 4 GiB, with every pod deleted | 347 to 558 | 8 | 204 |
| 2 GiB; 17 s after, with every pod deleted | 646 on average | 5 | 391 |
| 2 GiB; 17 s after, 10 of them idle | 751 to 988 | 5 | 541 |

Loading the data runs the device at 1,000 to 1,500 MB/s. For 10 s or more afterwards it takes about 380, whatever we send. The clients alone need 250 to 300 of that:
115 MB/s of values, their keys and frames, two more blocks for each of 10,000 syncs, and flushes. The drain gets the rest. We had suspected our own
aftermath. There were no merges in these runs, and flushes seldom passed 150 MB/s, so it is mostly the layer below the virtual disk. The 8 GB job first writes about 55 GB, and
on most of the machines that we had, it ran wholly in the slow state.

Two things follow for the benchmark. `measure main` runs the load for 25 s before anything counts, because latency just after the bulk load was twice its calm value,
which flattered "twice its value before". That also lets the disk recover, which flatters the drain. And it reports the disk's rate on top of the job's data as well as on an empty disk.

## A bug that only a long run showed

`measure steady` shrinks and grows for 10 minutes, and removed 3,600 members. Its client stalled for up to 93 s and failed its read-back,
with no wrong answer, while the cluster stayed healthy. An agent kept a removed member's connections after giving its port back. We
believe that a new member then got the port, so that a client sent there used its old connection and was sent there again. The
connections now close with the port. The same run then passed, through 213 changes, with a longest stall of 0.42 s.
