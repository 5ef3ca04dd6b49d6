# When the log syncs

A member now also [batches while processors are short](batching-by-load.md), and no longer pauses during every sync.

## The problem

Five loops decided when a member synced and napped: a nap by the sync's time, a nap by clients' mean wait, a least cycle from that wait, naps aligned to the next sync, and spacing by the disk's
delay. Two fed on themselves, since a nap lengthens the wait that sizes it. All were tuned for 90 members on one disk. On real machines 2 ms apart, at only 1,667 writes/s a member, write p50 was 11 ms.
The tools for what follows are in [experiments/sync-cycle](../experiments/sync-cycle/README.md).

## A stat cost a third of each sync

An earlier entry blamed ext4 without a journal for writing the inode at every sync. The cause was ours. After each sync the log checks that its file is still there, and it used a full `stat`. Once a
file's times have been read, Linux gives its next write a fine-grained time, which dirties the inode. `statx` for the inode's number alone doesn't.

| One sync of a small frame; three runs of 1,500, at a load of 40 | p50, µs | Processor, µs | Waits for the device |
| --- | --- | --- | --- |
| With `stat` | 311 to 330 | 110 to 119 | 3.00 |
| **With the inode's number only** | 207 to 221 | 63 to 78 | 2.06 |
| The same, direct, in 512 B sectors | 188 to 212 | 49 to 62 | 2.06 |
| And with `O_DSYNC` | 173 to 196 | 56 to 61 | 2.05 |

The inode is still written once in each 4 ms tick of the kernel's clock. So when the machine was so loaded that a sync took 3 ms, the change gained nothing.

The log stays buffered. Sector-sized direct writes would cut its padding from 4 KiB a sync to 512 B, but a restart would find the cache cold, which [doubled the stall](main-job-latency.md#buffered-or-direct) after a
mass deletion. Reading the log back to keep it warm would, by our arithmetic, cost a crowded disk as many bytes as were saved.

## A disk for each member

30 real machines, 1,667 writes/s a member, 300 connections, no drain, before the change above. Medians of 3 rounds on 6 load machines.

| Rule | Write p50, ms | p99 |
| --- | --- | --- |
| The five loops | 10.6 | 26.7 |
| **None of them** | 9.1 | 23.4 |
| Cycle of 3 times the syncs' delay, naps of a third of it | 11.6 | 30.5 |
| Cycle of 6 times the delay beyond 0.3 ms | 11.6 | 27.3 |

We had expected the delay alone to tell a crowded disk from a member's own. It doesn't: a virtual disk's syncs are usually well above their best with nobody else on it, and spacing them there only adds
waiting. So the rule that we built next also counts the members on the disk, which they already tell each other for the sake of room.

We also switched each loop off by itself, on 9 members of a busy machine. Two runs of each differed more by the machine's noise than by the switch (p50 2.3 to 5.7 ms), so each loop's own share is not known.

## One disk for all

A quiet 32-core machine with ext4, three alternating runs, 256 B writes. The first form of the rule was a cycle of the delay times a fifth of the other members, up to 8 times and 7 ms.

| Load | The five loops | First form |
| --- | --- | --- |
| 15 members, 512 clients | 129,000 to 136,000/s; p50 3.2 ms, p99 14 to 17; 114 µs; 2,200 B | 77,000 to 80,000/s; 6.4, 9.7; 82 µs; 1,950 B |
| 15 members, 64 clients 64 deep | 452,000 to 507,000/s; p99 35 to 46 | 404,000 to 421,000/s; p99 20 |
| 15 members, 25,000/s | p50 2.0; 319 µs; 4,560 B | 2.7; 279 µs; 3,350 B |
| 90 members, 150,000/s | p50 13.9, p99 19.3; 96 µs; 2,165 B | 15.4, 20.2; 85 µs; 2,150 B |
| One client | p50 0.7 | 0.7 |

Microseconds are those of all processes for a write, and bytes are those that the three logs wrote, inodes not counted.

Spacing saved processor time and shortened the tail, but cost clients who wait for each reply 40% of their rate. The second form left up to 16 members alone, grew by one delay for every 8 more, and
stopped at 6 ms. It is the commit "Space the log's syncs by one rule".

| Load | The five loops | Second form |
| --- | --- | --- |
| 15 members, 512 clients | 136,000/s; p50 3.2 ms; 111 µs | 82,000 to 85,000/s; 6.1; 79 µs |
| 15 members, 64 clients 64 deep | 472,000 to 525,000/s | 315,000 to 394,000/s |
| 15 members at 25,000/s, and 90 at 150,000/s | | About the same |

Fifteen members should not have been spaced at all. The likely cause is the count. It covers every member on the disk, busy or not and of any installation, and a member's record lasts 10 s after it stops. The
512 clients ran first, just after the other commit's 90 members had stopped. On another machine with about 130 members of other homes on the disk, we saw 15 members spaced in the same way. The first form's loss with
512 clients may have had this cause too.

That is a fault of the rule and not only of the benchmark, since hosts are meant to be shared by many clusters. So it was reverted.

## The rule that stayed

Each member now publishes the share of the time for which its log waits. The shares on a disk add up to the mean number of waiting logs, and the cycle is 80 µs for each beyond the first, up to 7 ms. An idle member adds
nothing, and one that is alone on its disk is never spaced. The rule needs no measure of the disk's delay or of clients' waits, and it replaced all five loops and the exemption for logs with few records. The event loop pauses for a
third of the cycle.

A quiet 32-core machine with ext4, three alternating runs of 5 to 7 s, 256 B writes. A file switched the rule's constants in a running cluster. Microseconds are those of all processes for a write.

| 15 members | Rule | Writes/s | p50, ms | p99 | µs |
| --- | --- | --- | --- | --- | --- |
| 512 clients | The five loops | 128,000 to 136,000 | 3.4 to 3.6 | 10.6 to 11.6 | 108 to 115 |
| | No cycle | 125,000 to 134,000 | 3.4 to 3.7 | 10.4 to 11.3 | 110 to 114 |
| | The cycle alone | 136,000 to 145,000 | 3.3 to 3.5 | 8.8 to 9.5 | 105 to 109 |
| | **The cycle and the pause** | 123,000 to 127,000 | 3.9 to 4.0 | 7.5 to 8.0 | 97 to 99 |
| 64 clients | The five loops | 29,000 to 30,000 | 2.0 to 2.1 | 5.0 to 6.6 | 341 to 352 |
| | No cycle | 29,000 to 30,000 | 2.0 to 2.1 | 6.0 to 6.3 | 332 to 349 |
| | The cycle alone | 29,000 to 31,000 | 2.1 to 2.2 | 3.2 to 3.8 | 296 to 324 |
| | **The cycle and the pause** | 23,000 to 24,000 | 2.7 | 3.9 to 4.1 | 284 to 299 |
| 30,000/s | The five loops | | 2.0 to 2.4 | 4.8 to 7.5 | 272 to 284 |
| | No cycle | | 2.1 to 2.4 | 4.1 to 6.7 | 278 to 282 |
| | The cycle alone | | 2.3 to 2.4 | 3.5 to 3.8 | 239 to 255 |
| | **The cycle and the pause** | | 2.9 to 3.0 | 4.0 to 5.5 | 220 to 233 |

| 90 members, 150,000 writes/s | p50, ms | p99 | µs |
| --- | --- | --- | --- |
| The five loops | 14.0 to 14.3 | 19.6 to 20.4 | 94 to 96 |
| **A cycle of 7 ms, and the pause** | 13.4 to 13.8 | 18.3 to 20.1 | 84 to 95 |
| The same without the pause | 10.9 to 12.3 | 17.5 to 20.4 | 138 to 141 |
| A cycle of half that, and the pause | 12.7 to 13.9 | 18.8 to 21.2 | 113 to 120 |

So with 15 members the five loops did nothing that shows, and with 90 the one rule does as well as they did. We first left 16 logs alone, believing from the earlier runs that spacing costs clients who wait for each reply. The cycle doesn't: it is the
pause that costs them up to a fifth of their rate, for 8 to 33% of the processor time. The runs with a cycle on 15 members came after those without, when the logs had stopped writing zeros ahead, which flatters them a little. The loop has since come to pause
for 0.5 ms at least, against 0.4 here, and that pair wasn't timed.

## Bytes of log

The 2,200 B a write that we had measured were from new clusters. A log writes zeros ahead of itself until it has about 70 MB of segments to use again, so its first 45 s at the main job's load cost double.

| Bytes that three logs write for a write of 256 B | A new log | Once it reuses segments |
| --- | --- | --- |
| 90 members on a disk, 150,000/s | 2,150 | 1,400 to 1,510, with some zeros still |
| 15 members, 512 clients | 2,230 to 2,260, with no cycle | 1,380 to 1,400 |
| 15 members, 30,000/s | 3,850 to 4,470, with no cycle | 2,620 to 2,730 |

The rest is padding: each sync writes a block of 4 KiB more than its frame, on average. A lightly loaded log therefore stays above 2,000, and one with its own disk, which is never spaced, stays furthest above.

`sector-log.patch` writes small frames past the cache in sectors of 512 B, and reads them back in bulk so that a restart finds them cached. On 5 members at 8,333 writes/s it wrote 1,300 B a write, against 2,040 and 3,470, on a machine
too busy to compare times. We didn't take it. This disk's physical blocks are 4 KiB, as most are, so the device would write as much as before and might have to read first. Only the count would improve.

## Left as it was

A store whose flushes or merges are behind still delays its own syncs, as well as admitting fewer writes. Admission happens at the primary, and a late acknowledgement is the only way in which a follower, or a
learner that is catching up, can slow what it is sent. Replacing it needs the pressure in each acknowledgement and a run on data larger than memory.
