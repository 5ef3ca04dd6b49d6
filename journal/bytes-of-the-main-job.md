# Every byte of the main job

## The problem

[The main job had gained nothing](main-job-figures.md), and its p99 looked worse. We blamed the fix that [reads every new table back](bugs/new-table-lands-on-old-bad-sectors.md), and meant to redesign it.

## The reading wasn't the cause

`64d8845b` ran alternately with and without the reading of flushes and merges, under `TRACE=1 experiments/drain/watch.py`, on an idle machine with 32 cores.

| | With the reading | Without |
|---|---|---|
| Shrink, s | 58.3, 63.8, 59.4 | 70.9, 53.1, 63.4 |
| Write p99 before, ms | 40, 53, 2,327 | 45, 57, 60 |
| Write p99 in the median 5 s, ms | 216, 182, 4,595 | 586, 176, 315 |
| Read before, MB/s | 200, 230, 137 | 12, 36, 44 |

The reading is 3,000 of the device's 280,000 requests in 10 s, and at 2,500 MB/s takes 8% of its time. The p99 of 2,327 ms came with a slow spell of the disk, in which it wrote only 262 MB/s. The runs without the
reading had such spells too, a few seconds earlier in their warm-up, with a p99 of up to 827 ms. So a p99 "before" says mostly where in the disk's cycle those 5 s fell.

The reading stays as it is. These were weighed in its place:

| Option | Why not |
|---|---|
| Checksums that are bound to the table and the offset | The fault is a sector that can't be read, which any later read notices already. The loss needs it to lie unnoticed until the other replicas are gone |
| Read back only on a disk that has had an error | A sector can go bad while it is free, or in another program's file |
| Read a flush back only before its log is retired | The same bytes |
| More parity | It bounds the bad sectors in a stripe, and the reading needs no bound |

## The bytes

The three runs with the reading, in GB for a shrink of about 60 s. They moved 11.5 to 11.6.

| Written | GB | Thousand requests | The least that it could be |
|---|---|---|---|
| Copies | 11.6 to 11.7 | 49 | 10.2, for the keys and values alone |
| Logs | 8.7 to 9.6 | 187 to 412 | 6.2, for the values alone |
| Flushes | 2.7 to 3.2 | 23 to 28 | About the same: a third of the keys in a window are distinct |
| Inodes, one for each sync of a log | 0.9 to 1.7 | 208 to 391 | None, but an ext4 without a journal insists |
| Merges | 0 to 0.2 | | |
| Manifests, the coordinators and the orchestrator | 0.3 | 35 | |

| Read | GB | Thousand requests | The least |
|---|---|---|---|
| Copies, read back | 11.4 to 11.5 | 18 to 21 | The same |
| Logs, for the proof | 4.2 to 8.3 | 24 to 59 | About 2 |
| Flushes, read back | 2.7 to 3.3 | 19 to 36 | The same |
| Older tables, for the proof | 1.9 to 2.0 | 4 to 7 | None, if only whole replica sets left |
| Comparisons, sources and the scrub | 0.4 to 1.7 | 3 | |

Before the shrink the load wrote 370 to 410 MB/s: logs 160, inodes 50, flushes 65, and **merges 70 to 140.**

Of 32 cores, members' event loops took 11.5 before the shrink and 10.5 in it, gateways 2.5, the logs' threads 3.2 and 2.0, the clients 0.8, and merges, flushes and copies together 1.5 to 2.3. That is 105 µs for each request.
A third of the cores were idle throughout.

The trace's times for each kind mean little, since the device completes requests in batches, and the first of a batch is charged for all. We nearly concluded from them that the inodes take 40% of the device.

## The roofline

The disk alternates between about 12 s in which it writes 600 to 680 MB/s and about 20 s of 210 to 330. In the slow spells it wrote as little with 7,000 requests a second as with 17,000, so its limit is in bytes. Over a whole shrink it took 380 to 420 MB/s.

The load needs 200 of those for its logs and flushes, so 11.6 GB of copies need 53 to 64 s. **These runs were at their disk's roofline,** and four fifths of what they wrote can't be less. What is left:

- The disk saves up what isn't used, and the load's merges left it nothing to save. [They now wait](putting-merges-off.md).
- The proof read the logs twice, which is 1 to 3 s at the end. [It now reads them once](reading-back.md#the-logs-last-segment).
- Latency in a slow spell, which is the copies' queue.

## What the changes gained

Two builds ran alternately on another such machine. Both put merges off. The second also reads the log's end once, and has `experiments/drain/copies-yield-more.patch`.

| | Merges put off | And the other two |
|---|---|---|
| Loading the data, s | 56, 66, 69 | 64, 65, 68 |
| Written in the 5 s before the shrink, MB/s | 238, 260, 274 | 251, 256, 272 |
| Shrink, s | 29.2, 33.9, 32.9 | 31.5, 32.7, 36.8 |
| Until the last byte, s | 27.3, 31.8, 31.1 | 30.8, 32.1, 35.9 |
| Last `drained` to last `destroyed`, s | 1.8, 1.9, 1.7 | 0.6, 0.4, 0.8 |
| Write p99 before, ms | 29, 36, 34 | 36, 30, 33 |
| In the best and the worst 5 s, apart from the deletion's outage | 64 to 104, 57 to 137, 57 to 113 | 55 to 95, 60 to 88, 56 to 117 |

- **Merges.** The load writes 260 MB/s where it wrote 380. The disk had no slow spell in any of the six shrinks, and we first took the 27 s for the change's gain. **Most of it was the machine.** In [the release's timing](main-job-figures.md), on a third, the slow spells were back, the loading took 109 s again, and the shrink 45 to 61 s.
- **The log's end** saves 1.2 s.
- **Copies that yield more** were meant for slow spells, and met none. They moved the last byte later in all three pairs, so the governor stays as it was.

On a disk that stays quick, a second of the drain has 660 MB written, 550 read and 35,000 requests. At the bare disk's 1,950 MB/s, 2,500 MB/s and 9 µs, that is 0.88 s. The p99 is then about twice that before, and three times in the first and last 5 s, with the pace at or near its floor.

## Not built

- **A sync without the inode.** It would save one of a sync's three requests. It takes `sync_file_range` and then a flush through another file, which is safe only on some file systems.
- **A shorter log.** The layer below this disk seems to absorb blocks that are written again within about 25 s, so half the log might be free. That would fit one virtual disk, and cost every other more flushes and merges.
