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

## After merges were put off, and the log's end read once

These ran under `experiments/drain/watch.py`. The new build lacks the later change to members' huge pages.

| Runs in their order | `5da9cb93` | `7852ecfe` |
|---|---|---|
| Request until converged, s | 57.8, 45.4, 61.2 | 68.7, 59.7, 60.9 |
| Last `drained` to last `destroyed`, s | 0.7, 0.9, 1.8 | 2.6, 2.5, 3.3 |
| Deletion until every shard takes writes, s | 1.7, 1.5, 1.6 | 2.7, 1.8, 1.5 |
| Write p50 beforehand, ms | 38, 22, 22 | 93, 36, 21 |
| Write p50 in the shrink's median 5 s, ms | 97, 48, 94 | 890, 86, 82 |
| Write p99 beforehand, ms | 82, 44, 37 | 291, 143, 32 |
| Write p99 in the shrink's median 5 s, ms | 243, 146, 162 | 1,934, 312, 283 |
| Write p99 in its worst 5 s, apart from the deletion's, ms | 918, 264, 326 | 6,324, 750, 782 |
| The device read, GB | 20.9, 20.4, 20.8 | 25.6, 26.6, 27.9 |
| The device wrote, GB | 24.4, 22.2, 25.6 | 26.7, 25.0, 25.3 |

**The median time is 0.95 of the old one, and the ranges overlap, so that is no sure gain.** The p99 in the median 5 s is lower in every pair, but it is still 3 to 4 times that before, and the worst is 6 to 11 times. The target is 1.5.
Every check held in all six runs. The host withheld 140 and 73 processor-seconds from the first two old runs, and 6 to 37 from the others.

**What the disk needs.** In every run it had slow spells of 250 to 340 MB/s, and over the new build's shrinks it wrote 420 to 490. The bare disk, timed after the last run, wrote 19 GB at 1,450 MB/s and only then fell to about 440, for two seconds.
At 440 MB/s, less the load's 200, the copies need 48 s, and the runs took 1.2, 0.9 and 1.3 times that. So short a sample doesn't settle whether the target of 1.2 is met.

On another machine, whose disk never slowed, [builds with the same storage changes](bytes-of-the-main-job.md#what-the-changes-gained) took 29 to 37 s, against about 28 for that disk. No old build ran there.

## The finished release

| Runs in their order | `8271b5b3` | `7852ecfe` | New: median (range) | Old: median (range) |
|---|---|---|---|---|
| Request until converged, s | 60.84, 59.58, 54.40 | 48.16, 65.33, 42.17 | 60 (54-61) | 48 (42-65) |
| Last drained to last destroyed, s | 0.43, 0.71, 0.45 | 3.93, 1.74, 1.83 | 0.45 (0.43-0.71) | 1.8 (1.7-3.9) |
| Deletion until every shard takes writes, s | 1.41, 1.35, 1.25 | 2.06, 1.98, 2.10 | 1.35 (1.25-1.41) | 2.06 (1.98-2.10) |
| Write p50 beforehand, ms | 21, 21, 20 | 24, 24, 23 | 21 (20-21) | 24 (23-24) |
| Write p50 in the median 5 s, ms | 55, 64.5, 76 | 59, 91, 58 | 65 (55-76) | 59 (58-91) |
| Write p99 beforehand, ms | 35, 48, 42 | 330, 48, 309 | 42 (35-48) | 309 (48-330) |
| Write p99 in the median 5 s, ms | 190, 202, 138 | 229.5, 343, 127 | 190 (138-202) | 230 (127-343) |
| Write p99 in the worst 5 s, apart from the deletion's, ms | 582, 340, 807 | 1376, 639, 279 | 582 (340-807) | 639 (279-1376) |
| Last drained, s after the request | 60.25, 58.71, 53.84 | 44.07, 63.41, 40.17 | | |
| Half moved, s after the request | 27.39, 26.91, 22.20 | 23.74, 30.30, 27.53 | | |
| Moved, GB | 11.62, 11.59, 11.55 | 11.49, 11.56, 11.48 | | |
| Reading back, s | 35.2, 34.1, 27.1 | 27.4, 27.6, 24.4 | | |
| Whole run, wall s | 252.4, 245.4, 231.9 | 212.1, 241.2, 215.3 | | |
| Processor time, s | 3720, 3624, 3309 | 3408, 3680, 3051 | | |
| Withheld by the host, processor-seconds | 63.94, 35.16, 10.51 | 7.00, 28.83, 14.10 | | |

**The median time is 1.24 times the old one, though inside its range.** Over this sitting and the one before, the six new runs average 56.5 s and the six old ones 57.5. So the round's work gained no time on one shared disk.
Whole sets halved the proof's reading, but the read-back of every new table added about as much, and the disk's throttling decides the rest. The last step and the restart are quicker in every pair, and outside the old ranges.
That is the restart's first figure at full size with huge pages: 1.35 s, against 1.6 in the sitting before.

The installed Debian package then ran the job once, as its own user, on 30 cores of another machine. **It took 24.0 s,** with writes back after 1.1 s, and a write p99 of 23 ms before and 47 to 70 during it. No old build ran there.
So the machine decides more than the release does. A first try was refused for want of room, with 49 GB free. With 60 GB it ran.

## Through faults, at full size

`measures/main_job_through_faults.py` ran once for each fault, alternately with `7852ecfe` and `72305d66`. The load's own read-back passed in each of these eight runs.

| Fault | Converged, s: old, new | Longest stall, s: old, new |
|---|---|---|
| `death` | 58, 45 | 3.0, 1.4 |
| `zone-crash` | 71, 62 | 4.2, 4.2 |
| `silent-zone` | 69, 58 | 3.5, 1.5 |
| `power-cut` | 78, 71 | 10.4, 11.3 |

The new build was quicker in all four, unlike in the plain job. These shrinks begin 5 s after the data is loaded, and not 15. We didn't test whether that is why. The zone's crash stalled writes for 4.2 s, where it had been 1.5 with 1.5 GB.
The sitting's hour ended before the new build had met `slow-zone`, `hung-disk` or `overload`. The old one took 96 s through the first, and the other two outlasted our limit of 290 s for a whole run.

## Reads beside Valkey

`ebb-measure valkey`, alternated, in thousands of reads a second. One run of each build met a spell in which the host withheld 150 to 280 processor-seconds. The lines for writes were cut off.

| Runs in their order | `7852ecfe` | `72305d66` | Valkey, in those six runs |
|---|---|---|---|
| 512 clients | 312, 312, 314 | 297, 84, 314 | 326 to 394 |
| 64 clients, 64 deep | 1,713, 866, 1,844 | 1,544, 733, 1,504 | 3,268 to 4,087 |
| Past Ebb's cache, 512 clients | 256, 50, 249 | 154, 175, 166 | 288 to 361 |
| Past Ebb's cache, 64 deep | 1,173, 731, 1,234 | 913, 1,101, 1,166 | 3,377 to 4,138 |

**Pipelined reads lost about 14%, and reads just after a bulk load a third.** Neither was profiled. The hashes of rows in memory are the likely cause of the first. For the second we first blamed the read-back for emptying the kernel's cache,
but `fincore` showed every table resident. The next 5 s have nearly caught up, so it is probably the compactions that a crowded disk had put off.

## The restart

With 1 GB and 40,000 writes/s on 16 cores, `5ce1fdd9` took writes 1.2 s after the deletion. The last old process had gone after 0.32 s, the last new one had started after 0.51 s, and the last store was open after 0.80 s.
The coordinators had a leader at 0.85 s. So no timer stood in the way, as in [the earlier trace](course-of-a-restart.md). The run at full size, where 1.8 s is the figure to explain, hasn't been traced.

## The table of 0.6.0's manual

These runs had `--warm-up 15s`.

| Three alternated runs: median (range) | 0.6.0, at `8271b5b3` | 0.5.0 | Target |
|---|---|---|---|
| Request until converged, s | 60 (54–61) | 48 (42–65) | 1.2 times what the disk needs |
| Last `drained` to last `destroyed`, s | 0.45 (0.43–0.71) | 1.8 (1.7–3.9) | 1 |
| Deletion until every shard takes writes, s | 1.35 (1.25–1.41) | 2.06 (1.98–2.10) | 1 |
| Write p50 beforehand, ms | 21 (20–21) | 24 (23–24) | |
| Write p50 in the shrink's median 5 s, ms | 65 (55–76) | 59 (58–91) | |
| Write p99 beforehand, ms | 42 (35–48) | 309 (48–330) | |
| Write p99 in the shrink's median 5 s, ms | 190 (138–202) | 230 (127–343) | |
| Write p99 in its worst 5 s, apart from the deletion's, ms | 582 (340–807) | 639 (279–1,376) | 1.5 times the p99 beforehand |
