# What the fixes of 0.6.1 cost the main job

**Nothing that we can measure.** One comparison showed a fifth, and two more didn't repeat it. The shrink's time is set by where it falls in the disk's cycle.

## The comparisons

Each ran `ebb demo --members 90 --to 54 --rate 150000 --data 8GB` alternately with two builds, on a fresh, idle machine with 32 cores and one disk. The fixes include the
[readings after a wait](readings-after-a-wait.md), the [floor of free space](floor-of-free-space.md), the [request's budget](request-budget.md), and those to holds, watches, pipelines and credentials.

| | Earlier build | Its shrinks, s | Later build | Its shrinks, s |
|---|---|---|---|---|
| 1 | 0.6.0 | 43.2, 42.5, 43.5 | `7fa43171` | 51.9, 50.0, 51.7 |
| 2 | `81115171`, just before the floor | 51.4, 64.7, 44.8 | `7fa43171` | 58.9, 44.7, 55.8 |
| 3 | 0.6.0 | 52.5, 50.1, 55.7 | `fd65d621` | 46.0, 43.3, 60.0 |
| 4, with `--warm-up 20s` | 0.6.0 | 45.1, 50.3, 45.9 | `317ef29d` with [claims](bugs/members-that-share-a-disk-fill-it.md) | 45.1, 53.1, 49.6 |

The ratios of the medians are 1.20, 1.09, 0.88 and 1.08. Over the nine pairs with 0.6.0 the mean is 47.6 s against 50.1, and the pairs' differences run from −6.8 to +8.7 s.
So a cost of a few percent can't be ruled out by time alone, and the counts below are the better evidence.

The last two comparisons ran under `experiments/drain/watch.py`, the third with `TRACE=1`. Their builds left out the final reading of every key, so they checked no promise about it. The first held every check.

| | 3: 0.6.0 | 3: with the fixes | 4: 0.6.0 | 4: with the fixes |
|---|---|---|---|---|
| Written in the shrink, GB | 23.5, 22.7, 23.9 | 22.4, 22.1, 25.4 | 22.0, 23.3, 22.7 | 22.0, 23.8, 23.3 |
| Copies; flushes, GB | 11.4 to 11.5; 2.8 to 3.2 | 11.4; 2.6 to 3.1 | | |
| Logs, MB/s | 149, 148, 147 | 150, 152, 148 | | |
| Read in the shrink, GB | 19.9, 20.6, 21.4 | 19.5, 19.8, 21.1 | 20.7, 19.9, 20.4 | 20.0, 21.7, 20.9 |
| Event loops in the shrink, cores | 10.0, 8.9, 9.5 | 10.4, 10.2, 9.8 | 10.7, 9.9, 9.3 | 9.7, 9.6, 9.7 |
| User time of the loading, s | 514, 516, 548 | 549, 541, 525 | 531, 547, 499 | 535, 509, 545 |
| Processor time of the whole run, s | 2,513, 2,161, 2,350 | 2,287, 2,192, 2,466 | 2,814, 2,707, 2,286 | 2,440, 2,652, 2,635 |
| Written by the loading, GB | 60.5, 60.6, 60.4 | 58.8, 59.5, 58.2 | 60.2, 60.0, **58.2** | **58.5**, 59.5, 60.0 |
| Write p50 before the shrink, ms | 133, 202, 336 | 40, 42, 34 | 21, 20, **4,719** | **651**, 19, 20 |

## Why three runs agreed, and were wrong

This disk [alternates](bytes-of-the-main-job.md#the-roofline) between about 12 s at 700 MB/s or more and about 20 s at 280 to 350. The loading keeps it at its limit, so the bytes that the loading writes
say where in that cycle the shrink begins. In comparison 3, every run that had loaded over 60 GB began in a slow spell, and every other in a quick one. In comparison 4, the two runs that had loaded under 59 GB were
in a slow spell 20 s later, one of each build. Runs of one build often load alike, so they can agree closely, and still differ from the other build's by a spell.
Comparison 1 has no record of the disk, so for it this is an inference.

In all twelve runs the shrink wrote at 420 to 510 MB/s, and the load takes about 230 of those. So a tenth less from the disk costs the copies a fifth.

The pace follows the same cycle. It tolerates 1.5 times the latency before the shrink. After a slow spell there, it was often at 100%, and otherwise near its floor of 37%.
That is no cause of the time: in comparison 4, a run at 100% took 45.9 s and one at the floor 45.1. The high pace only kept the p99 at 2 to 3 s, against 0.1 to 0.4.

## Wrong guesses

| Guess | What was measured |
|---|---|
| The floor finds the shared disk short, and flushes or merges early | 44 GB or more were free after the loading. The shrinks had no merge, and as many flushes |
| Its checks take the event loops' time | With 15 members, `has_room`, `written_bytes`, `measure_room` and `statfs` had 81 of 31,458 samples of the event loops, or 0.3% |
| The gateway's fixes, or the budget | Gateways took 2.1 to 2.4 cores in the shrinks of both builds, and no new function stood out in that profile |
| Event loops rose from 9.4 to 10.5 cores in comparison 2 | 0.6.0 itself takes about 9.5 in a slow spell and 11 in a quick one, presumably since batches are smaller |
| Replicas are read back twice | The same bytes were read |

No change was made for speed, so there is no gain to report. The trace shows nothing needless to take away, as [before](bytes-of-the-main-job.md#the-bytes).

## With the changes for slow machines

`f796b3ed` ran alternately with 0.6.0, after a warm-up of 20 s. Every promise held, and no request failed. Nothing differs by more than the runs of one build do.

| | Shrink, s | Writes back, s | Write p99 before, ms | In the median 5 s | In the worst 5 s | Written, GB | Processor time, s |
|---|---|---|---|---|---|---|---|
| 0.6.0 | 62.9, 55.1, 56.7 | 1.7, 1.3, 1.3 | 90, 42, 42 | 348, 186, 346 | 2,425; 2,212; 725 | 25.8, 24.4, 24.7 | 1,081; 968; 940 |
| `f796b3ed` | 58.6, 62.2, 46.8 | 1.5, 1.5, 1.6 | 42, 38, 586 | 261, 393, 391 | 643; 578; 1,262 | 24.9, 25.8, 22.2 | 1,045; 1,092; 825 |

## How to compare on this disk

Compare the bytes and the processor time first. Three shrinks of each build can't show a change of under a fifth, however well they agree.

## The last comparison

`dd9805da`, which has all of this release's fixes, ran alternately with 0.6.0 after a warm-up of 15 s. Every promise held in each run, and all 31,251,000 keys read back right.
The windows of 5 s leave out the deletion's and the next.

| | Shrink, s | Write p99 before, ms | In the median window | In the worst | Processor time of the whole run, s |
|---|---|---|---|---|---|
| 0.6.0 | 48.2, 41.7, 43.9 | 6,849; 70; 3,310 | 1,045; 139; 191 | 4,293; 168; 537 | 3,303; 3,084; 2,962 |
| `dd9805da` | 46.6, 56.2, 42.2 | 33, 37, 62 | 167, 166, 131 | 365, 467, 434 | 3,248; 3,446; 3,015 |

The medians of the shrinks differ by 6%, and those of the processor time by 5%. Both are within the spread, so a cost of that size is neither shown nor ruled out.
Two runs of 0.6.0 began behind, and so had a higher pace, of 86% and 59% against about 40%. That favours its time, and spoils its latency.
