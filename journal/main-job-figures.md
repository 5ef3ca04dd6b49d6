# The main job on the way to 0.6.0

Each comparison alternated two commits on a fresh virtual machine with 32 cores and one disk, with
`ebb demo --members 90 --to 54 --rate 150000 --data 8GB --warm-up 15s`. Every promise held in every run that ended.

## After the fixes of losses

| | Shrink, s | Writes back after the deletion, s |
|---|---|---|
| `7852ecfe` | 55.1, 52.2, and a run that passed our limit of 240 s in all | 1.8, 1.7 |
| `5ce1fdd9` | 55.6, 45.0, 51.2 | 1.8, 2.5, 1.7 |

We didn't keep the latencies.

## After whole sets, the pace by bytes, one reading and batching by load

Runs are in their order. Latencies are the write p99 in ms, and the worst 5 s leave out the deletion's.

| | Shrink, s | Writes back, s | Read before, MB/s | Read for each byte moved | p99 before | Median 5 s | Worst 5 s |
|---|---|---|---|---|---|---|---|
| `7852ecfe` | 55.8 | 1.8 | 7 | 2.1 | 75 | 173 | 647 |
| `68bba9d6` | 47.8 | 2.4 | 217 | 1.8 | 198 | 178 | 2,179 |
| `7852ecfe` | 61.6 | 1.8 | 6 | 2.3 | 33 | 206 | 1,720 |
| `68bba9d6` | 58.9 | 1.8 | 196 | 1.8 | 51 | 219 | 1,516 |
| `7852ecfe` | 44.8 | 1.8 | 19 | 2.2 | 41 | 138 | 373 |
| `68bba9d6` | 57.8 | 1.9 | 142 | 2.0 | 297 | 432 | 1,409 |

**There is no gain, and the p99 is worse.** We had expected whole sets to halve the reading, and they do in the simulator. But the fix for
[bad sectors](bugs/new-table-lands-on-old-bad-sectors.md) reads back all that is flushed or merged, and the load alone now reads 140 to 220 MB/s. On one shared disk that
probably takes back what the sets gave, and raises the p99 before the shrink. No run has that fix switched off, so the changes' own shares aren't known. [That guess was wrong](bytes-of-the-main-job.md).

A first pattern for the time read "1 min 2 s" as 1.0, and made the ratio 1.29. It is 1.04.

## The restart

With 1 GB and 40,000 writes/s on 16 cores, `5ce1fdd9` took writes 1.2 s after the deletion. The last old process had gone after 0.32 s, the last new one had started after 0.51 s, and the last store was open after 0.80 s.
The coordinators had a leader at 0.85 s. So no timer stood in the way, as in [the earlier trace](course-of-a-restart.md). The run at full size, where 1.8 s is the figure to explain, hasn't been traced.
