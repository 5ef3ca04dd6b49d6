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
have one run of each, so we can't tell a loss from noise. The next gain has to come from writing fewer bytes for each client write.

## A bug that only a long run showed

`measure steady` shrinks and grows for 10 minutes, and removed 3,600 members. Its client stalled for up to 93 s and failed its read-back,
with no wrong answer, while the cluster stayed healthy. An agent kept a removed member's connections after giving its port back. We
believe that a new member then got the port, so that a client sent there used its old connection and was sent there again. The
connections now close with the port. The same run then passed, through 213 changes, with a longest stall of 0.42 s.
