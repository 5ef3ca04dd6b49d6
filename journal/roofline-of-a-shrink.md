# The roofline of a shrink

## The problem

The fourth release took 50 to 56 s for the main job on one machine, where the third took 21 to 31. Nothing showed where the time went. `ebb demo` now prints its steps and
costs, and `experiments/drain/watch.py` shows the machine second by second, for any release.

## What must be done for each byte moved

Two fifths of the members leave, so 1 − 0.6³ = 78% of the shards have a replica on a leaver. All three replicas of those are read back.

| | Source | Survivors |
|---|---|---|
| Read from the device | 1, or 0 from the cache | 1.96, and each member's log |
| Written | 0 | 1 |
| Sent | 1 | 0, apart from those that are sources |

| Where | Limit | At best |
|---|---|---|
| One machine, 11.2 GB moved, quick disk | One queue, which writes 1,950 MB/s or reads 3,000. The load's 270 MB/s take 14% of it | 16 s |
| The same, slow disk | It writes 410 MB/s, of which the load takes 200 or more | 53 s; 27 s with no load |
| One machine, 15 to 9 with 1 GB | 1.3 GB written and 3 GB read | 1.7 s |
| Separate machines | A plain copy reaches about 310 MB/s into each | 133 GB in 7 min |
| 333 GB a survivor, 250 MB/s for reads and writes together | 133 GB written and 261 read | 26 min |
| The same at 1 GB/s | | 6.6 min |

The machine's rates are from eight `dd` at once, on two machines. Its disk is virtual, and turns slow when its host throttles it: after 9 GB on one, and after 13 GB on the other. It
recovers over seconds, so a run meets both states. The first row leaves out what the logs' 35,000 small requests a second cost, which wasn't measured. Cores are no limit: the job used 16 to 21 of 32, and copies with their
reading back about 1.5.

So a third of 53 s needs the quick disk throughout, at its roofline, and 1 s for the small shrink is below it.

## Merges wrote twice as much as the copies

We had expected the cores, or the proof. With 8 GB and **no load**, the shrink took 82 s. The device wrote 36 GB for 11.2 moved, and read 48 GB. The loading of the data had left every tree with
a merge to do. Leavers merged what was about to be destroyed, and each survivor's merge replaced tables that had been read back, so 20 s passed after the last byte. With the load, the whole demo didn't end within 250 s.

Members that a removal concerns now [put their merges off](reading-back.md#putting-merges-off). In a loaded run with 8 GB the device then wrote 21 GB, of which the load accounts for about 9.5.

## More streams buy little

One run each on one idle machine, under the main job's load and with every pod deleted. These trial builds left out the final reading of every key. The pace sat at or near its floor in all three.

| Least streams; data | Shrink, s | Quick disk: MB/s moved; write p99, ms | Slow disk: the same | p99 before |
|---|---|---|---|---|
| **6**; 4 GB | 26.8 | 440; 95 to 105 | 60 to 170; 170 to 620 | 57 |
| 16, and no spacing by the governor; 4 GB | 18.4 | 490; 145 to 210 | 190; 1,000 to 1,300 | 72 |
| 12; 8 GB | 38.7 | 500; 125 to 155 | 130; 240 to 290 | 67 |

The p99s are medians over quarter seconds. The times differ mostly by how long the disk was slow: about 10 s of the first run, and 6 s of the second. While it is quick, it carries 730 MB/s of writes and 700 to 1,100 of
reads with any of these settings. Twice the streams gain an eighth, and cost a half more latency. So the floor stays. To hold the p99 at 1.5 times on the slow disk, the drain would have to stop, since the load alone nearly fills it.

## Where it stands

Two whole runs with 8 GB took 29.8 and 30.1 s, on a machine whose disk stayed quick. No old release ran on that machine, and deferred merges weren't timed alone under load. The first byte moved after 0.5 s, the deletion cost about 1.4 s, and the proof 1.4 and 2.6 s. In between, the drain ran
at 400 to 500 MB/s and a pace of about 42%, with a write p50 of 50 ms against 27 before, and a p99 near 80 against 40. The device wrote about 700 MB/s and read 900, in 33,000 writes a second. That is two thirds of its time by bytes alone.

[Reading full segments early, and proving the last leavers together](reading-back.md#the-last-seconds), showed no gain there: the proof had taken 1.6 to 2.0 s. The device still reads 1.5 to 2 GB after the drain. We suspect the last segments, each of which is read again for a
shard whose first request comes a moment later. From 15 members to 9, the time from the last byte to the end went from 2.4 s to between 0.8 and 1.0, but the first machine's host was contended. That shrink takes 1.9 to 2.3 s, against the 1.7 of its bytes.

JSON payment records moved 0.54 of the bytes of random values, in 0.69 of the time (1.48 s against 2.15, one run each). The line through the two has 0.7 s that doesn't shrink with the tables.

## Alternated with the fourth release

The 30 s above did not recur. The fourth release (`735e710f`, old) and `58298995` (new) ran in turn on one virtual machine with 32 AMD EPYC cores, in the columns' order, with no untimed run first.
Each had a fresh home on the same disk. All six exited 0 and held every check, with no request failed, uncertain or wrong, and 31,251,000 keys read back.

```sh
ebb demo -o json --members 90 --to 54 --rate 150000 --read-rate 30000 --data 8GB --warm-up 15s
```

| | Old 1 | New 1 | Old 2 | New 2 | Old 3 | New 3 |
|---|---|---|---|---|---|---|
| **Shrink, s** | 54.79 | 45.33 | 62.93 | 51.20 | 54.37 | 40.63 |
| Pods deleted, at half the bytes, s | 8.9 | 22.4 | 9.0 | 23.3 | 7.7 | 22.6 |
| 99% of the bytes, s | | 41.87 | | 46.06 | | 38.72 |
| Last byte, s | | 42.64 | | 48.39 | | 39.09 |
| Last `drained`, s | | 42.74 | | 48.43 | | 39.08 |
| Last `verified`, s | | 44.31 | | 50.25 | | 40.32 |
| Last `destroyed`, s | | 44.95 | | 50.78 | | 40.46 |
| Deletion until every shard takes writes, s | 2.00 | 1.76 | 2.01 | 1.59 | 1.47 | 1.41 |
| Write p50; p99 before the shrink, ms | 22; 53 | 47; 88 | 21; 46 | 31; 52 | 19; 40 | 32; 179 |
| Write p50 in the shrink's median 5 s, ms | 76 | 123 | 65 | 69 | 67 | 66 |
| In its last, shorter window | 55 | 791 | 32 | 664 | 91 | 138 |
| Write p99 in the best 5 s, ms | 78 | 161 | 70 | 96 | 133 | 89 |
| In the worst apart from the deletion's and the next | 367 | 1,294 | 1,204 | 1,139 | 569 | 541 |
| In the worst | 1,876 | 1,401 | 1,901 | 1,540 | 1,343 | 1,130 |
| Moved, GB | 11.42 | 11.46 | 11.64 | 11.47 | 11.53 | 11.47 |
| The device read; wrote in the shrink, GB | | 27.3; 21.6 | | 28.8; 23.4 | | 26.3; 20.9 |
| Processor time in the shrink, s | | 803 | | 912 | | 700 |
| Whole demo: wall time, s | 199 | 215 | 210 | 211 | 207 | 185 |
| Its processor time, as the host measured it, s | 3,578 | 3,364 | 3,558 | 3,446 | 3,178 | 2,958 |
| Its cores' wait for the host's (`vcpu_wait_s`), s | 109 | 390 | 182 | 234 | 80 | 53 |

- **The median is 0.83 of the old one,** 45.3 s against 54.8, where the target is a third. The ranges don't overlap. Comparing across machines had suggested 0.57.
- **All of the gain comes after the deletion:** 18 to 28 s against 46 to 54. The first half of the bytes takes 22 to 23 s against 8 to 9.
- **Writes are slower before the shrink** in every pair, also in the third, where the new build waited less for the host. Each build runs its own load generator, and [the new one connects differently](load-from-one-address.md). These runs can't tell its share from the servers'.
- **Latency rises at the end.** Apart from the deletion, each new run's worst p99 is in its last two windows.
- The host was contended, and unevenly. The whole demo's median processor time lies inside the old range, so it shows no gain.

## What the device does

The disk had never been timed beside the job. `experiments/drain/bare_disk.py` ran on one machine just before it, and on a second whose host was contended:

| | First machine | Second |
|---|---|---|
| New files, at first | 1,850 to 2,650 MB/s, for 13 GB | 1,180 to 1,480, for 10 GB |
| From then on | 480 to 550, flat for 23 s | 155 for 6 s, then 410 |
| Reads, also in that state | 2,050 to 2,730 | 2,360 to 2,540 |
| 90 logs that sync 16 KiB | 85,000 writes and 1,500 flushes a second | 75,000 and 1,050 |

So the disk has an allowance for bursts, which refills at about 510 MB/s, and loading the data uses it up. A block trace shows that it serves one request at a time, so `watch.py` can say whose they are. At `1e8465f2`, in a shrink of 37.0 s:

| | GB | Requests, thousands | In a second before the shrink |
|---|---|---|---|
| Copies' writes | 11.5 | 48 | |
| Logs | 5.5 | 221 | 160 MB |
| Inodes, one for each sync | 1.0 | 221 | 40 MB, to the same few blocks |
| Flushes | 1.5 | 14 | 60 to 100 MB |
| Merges | 0 | | 50 to 100 MB |
| Reading back | 23.4 | 96 | |
| The scrub's reads | 1.5 | 6 | 30 to 60 MB |
| Sources' reads | 0.3 | 2 | |
| Discards, which took 0.5 s | 1.2 | 4 | 70 to 100 MB |

- **The limit is new bytes written.** They came to 18.6 GB, or 503 MB/s. The load takes 190 of the 510, so with no allowance left the copies need 36 s, and 22 s even with no load. Runs differ by the allowance that the warm-up has saved, and by the host.
- **It isn't the pace.** With twice the least streams, no governor and direct writes, the shrink took 34.4 s. While the disk was throttled, that moved 170 MB/s against 150, at a p50 of 570 to 900 ms against 105 to 125.
- **Nor is it flushes of the device's cache, or the kernel's writeback.** The bare disk takes 1,500 flushes a second beside 680 MB/s. Writeback didn't show in the trace: mirrors are deleted before they are written out.
- **The slow first half is the throttle.** That run began throttled and had half the bytes after 18.5 s. The other began with an allowance, had them after 10.1 s, and was throttled from 14 s to 24.
- **Little is needless.** We had expected leavers' flushes, rereads and dead rows. All flushes together are 8% of the writes, the reading back is 2.04 for each byte moved with the logs, and a moved row takes 304 B for a value of 256. Only the scrub could go, and now rests.
- **The last 4% of the bytes and the proof took 5.5 s,** at a p50 of up to 545 ms, though little was written. That was [the readers](reading-back.md#seats).

With seats for the readers and a resting scrub, one run on another machine took 37.2 s, so they gain latency and no time. It wrote 19.0 GB of new bytes, or 511 MB/s. The loading's merges still wrote 180 MB/s just before it, so little
allowance had been saved. Lazier merges would shorten this demo, but only by leaving their work until after it, and no member knows that a shrink is coming.

A third of the fourth release's time is 18 s, which is less than the copies alone need on this disk. From 15 members to 9 took 2.2, 2.0 and 2.3 s, of which the bytes need 1.5 at the bare disk's best, and the first byte 0.2. JSON records took 1.64 s against 2.24, or 0.73, for 0.54 of the bytes, so no pace reaches a half.

## Alternated again

The 37 s did not recur either. `735e710f` (old) and `e7933707` (new) ran [as before](#alternated-with-the-fourth-release), on another such machine, whose host was quiet.
All six exited 0 and held every check, with no request failed, uncertain or wrong, and 31,251,000 keys read back.

| | Old 1 | New 1 | Old 2 | New 2 | Old 3 | New 3 |
|---|---|---|---|---|---|---|
| **Shrink, s** | 61.16 | 55.28 | 67.58 | 40.68 | 74.70 | 50.57 |
| Pods deleted, at half the bytes, s | 16.6 | 22.3 | 15.2 | 20.8 | 18.7 | 16.6 |
| 99% of the bytes; the last, s | | 52.19; 52.72 | | 38.94; 38.99 | | 46.98; 47.26 |
| Last `drained` to last `destroyed`, s | | 2.48 | | 1.58 | | 3.11 |
| Deletion until every shard takes writes, s | 1.66 | 1.52 | 1.49 | 1.55 | 1.68 | 1.23 |
| Write p50; p99 before the shrink, ms | 23; 198 | 25; 63 | 25; 151 | 21; 33 | 22; 47 | 33; 2,130 |
| Moved, GB | 11.98 | 11.53 | 11.56 | 11.45 | 11.61 | 11.36 |
| The device read; wrote in the shrink, GB | | 23.9; 24.1 | | 25.6; 21.1 | | 24.2; 23.1 |
| Processor time in the shrink, s | | 943 | | 664 | | 841 |
| Whole demo: wall time, s | 201 | 217 | 222 | 198 | 220 | 202 |
| Its processor time, as the host measured it, s | 3,444 | 3,278 | 3,387 | 2,780 | 3,356 | 2,889 |
| Its cores' wait for the host's, s | 2 | 23 | 8 | 3 | 4 | 7 |

Writes in each 5 s of the shrink follow. The deletion's window is bold, and the last is shorter.

| | p50, ms | p99, ms |
|---|---|---|
| Old 1 | 46 46 36 **45** 34 256 251 287 151 205 293 55 19 | 354 88 154 **1409** 181 1507 2982 4948 5177 4850 6685 5538 37 |
| New 1 | 91 69 75 56 **90** 59 74 70 79 79 64 20 | 537 130 410 211 **1294** 148 123 116 137 234 132 63 |
| Old 2 | 61 63 38 **74** 69 61 63 89 137 115 125 83 87 69 | 234 225 181 **1360** 166 123 127 262 692 299 238 157 231 143 |
| New 2 | 37 40 64 61 **139** 47 34 41 17 | 582 103 104 93 **1139** 373 82 93 52 |
| Old 3 | 58 57 62 **37 67** 57 62 73 81 106 80 101 86 88 159 | 191 108 157 **175 1507** 109 122 159 174 397 391 175 179 218 498 |
| New 3 | 81 56 58 **59** 79 74 81 89 63 68 21 | 489 121 229 **995** 163 155 132 140 276 142 59 |

- **The median is 0.75 of the old one,** 50.6 s against 67.6, and the ranges don't overlap. Both builds were slower than on the earlier machine, and the pairs' ratios run from 0.60 to 0.90, so this shows no sure gain over the earlier 0.83.
- **Latency no longer rises at the end,** and the p50 before the shrink is near the old one in two pairs of three.
- **The first 5 s are now the worst** apart from the deletion's, with a p99 of 489 to 582 ms against the old 191 to 354. [A gateway kept going back to former primaries](first-second-of-a-shrink.md).
- **New 3 had a p99 of 2.1 s before its shrink.** The disk wasn't watched, so that isn't explained either.

Those runs wrote nothing needless. The copies' 11.5 GB and the load's 230 MB/s, with its inodes, predict 24.2, 20.9 and 23.1 GB for their lengths. So they wrote more because they took longer, at 396 to 479 MB/s of new bytes.

## The last round of changes

With two patches in `experiments/drain/`, gateways [keep their hints](first-second-of-a-shrink.md), and the log's end is [read once](reading-back.md#the-logs-last-segment).
Both are tested and reviewed, but **not in the product**. Just before they were to land, [a wrong answer](order-across-gateways.md#a-notice-amid-a-pipeline) was found that has no sure fix yet, and speed comes after every such fix.

The first column has both patches, and the second adds `experiments/drain/fewer-merges.patch`.
Each ran once under `watch.py`, on one machine, and held every check. The first run's host was contended, but not during its shrink.

| | Both patches | With fewer merges |
|---|---|---|
| Shrink, s | 34.0 | 36.5 |
| First byte; last byte, s | 0.48; 33.2 | 0.47; 35.8 |
| Last `drained` to last `destroyed`, s | 0.68 | 0.67 |
| Write p99 before, ms | 53 | 29 |
| In each 5 s, the deletion's in bold | 90 116 158 **1376 1221** 58 62 | 82 57 **1311** 105 139 137 73 52 |
| The device's writes just before the shrink, MB/s | 626 | 272 |
| The disk was throttled, s | From 5 to 15 | From 16 to about 29 |
| Meanwhile: written; moved, MB/s | 370 to 420; 150 to 200 | 355 to 475; 150 to 285 |
| While it was quick: written; moved | 610 to 810; 390 to 480 | 580 to 800; 300 to 570 |

**Both states are the device's limits.** Throttled, it takes about 380 MB/s, of which the load has 210. Quick, a typical second has 730 MB written, 770 read and 35,000 requests. At the bare disk's 1,950 and 2,500 MB/s and 9 µs, those add up to
the whole second, which is why [more streams buy little](#more-streams-buy-little). The first table's 16 s left the requests out. With them, a disk that stays quick needs about 25 s, and 28 with the start, the deletion and the proof. Two runs on such a disk took 30.
So a third of the fourth release's time, 18 to 23 s, is below this disk's roofline in either state. Half of the drain's share of the device is the reading back, which the promise needs.

**The p99** is 1.4 to 2.1 times its earlier value in the quick disk's median quarter second, and 2.2 to 4.4 times in the throttled one's, where the pace is at its floor.

**Fewer merges gained nothing for the shrink.** We had guessed that they would, by saving the disk's allowance. A ninth of the job showed that the loading makes trees merge just for their number of runs, and that this rewrote 2.4 GB, 1.0 of it in the last 20 s.
Without them the device wrote less than half as much before the shrink, and was throttled 11 s later, but for no shorter. In a model, the patch cuts the merged bytes of a tree of 10, 20, 50 and 200 flushes by 100, 25, 35 and 8%, and adds up to 1.7 runs to a read.
Trees of the size that Ebb is meant for gain nothing, and reads weren't timed, so it stays a patch.

## The final code, alternated

`735e710f` (old) and `5c456df5` (new), which has neither patch, ran [as before](#alternated-with-the-fourth-release) on another such machine.
All six exited 0 and held every check, with no request failed, uncertain or wrong, and 31,251,000 keys read back.

| | Old 1 | New 1 | Old 2 | New 2 | Old 3 | New 3 |
|---|---|---|---|---|---|---|
| **Shrink, s** | 63.21 | 59.73 | 72.87 | 55.35 | 70.57 | 42.93 |
| Pods deleted, at half the bytes, s | 22.1 | 25.2 | 24.0 | 20.1 | 22.2 | 24.2 |
| 99% of the bytes; the last, s | | 57.30; 57.63 | | 51.95; 52.49 | | 39.53; 40.04 |
| Last `drained` to last `destroyed`, s | | 1.98 | | 2.65 | | 2.11 |
| Deletion until every shard takes writes, s | 1.92 | 1.78 | 1.45 | 1.85 | 1.54 | 2.05 |
| Write p50; p99 before the shrink, ms | 27; 80 | 20; 31 | 17; 31 | 47; 118 | 18; 64 | 21; 31 |
| Moved, GB | 11.57 | 11.48 | 11.91 | 11.45 | 11.74 | 11.46 |
| The device read; wrote in the shrink, GB | | 27.4; 25.1 | | 25.0; 23.9 | | 24.5; 21.3 |
| Processor time in the shrink, s | | 947 | | 915 | | 703 |
| Whole demo: wall time, s | 208 | 217 | 218 | 207 | 216 | 196 |
| Its processor time, as the host measured it, s | 3,177 | 3,106 | 3,168 | 3,077 | 3,134 | 2,788 |
| Its cores' wait for the host's, s | 334 | 10 | 11 | 13 | 4 | 3 |

Writes in each 5 s of the shrink follow. The deletion's windows are bold, and the last is shorter.

| | p50, ms | p99, ms |
|---|---|---|
| Old 1 | 47 80 87 70 **122** 33 315 651 954 1794 2605 2753 1696 | 274 231 212 123 **1704** 111 1311 3506 6849 10289 14615 17957 17039 |
| New 1 | 75 64 72 71 53 **344** 63 67 82 82 73 47 | 297 129 120 332 92 **1565** 117 104 136 135 196 105 |
| Old 2 | 44 53 56 55 **50 28** 86 132 159 160 118 183 102 71 24 | 173 104 114 100 **198 1311** 227 255 504 987 255 831 233 137 57 |
| New 2 | 114 77 61 72 **188** 95 85 82 80 81 73 20 | 680 174 224 125 **1540** 218 131 129 135 303 157 61 |
| Old 3 | 70 60 56 36 **109** 58 66 76 97 90 175 274 81 50 15 | 244 127 115 289 **1393** 150 157 164 183 164 602 2540 2040 120 36 |
| New 3 | 39 51 62 77 **72 578** 33 34 66 | 428 173 106 136 **352 2458** 63 62 618 |

- **The median is 0.78 of the old one,** 55.4 s against 70.6, where the target is a third. The ranges don't overlap. The pairs' ratios run from 0.61 to 0.94, so nothing has measurably changed since the earlier 0.75.
- **The runs lie between the disk's two rooflines:** 28 s if it stays quick, and 68 s if it is throttled throughout, which leaves the copies 170 MB/s. The copies and the load predict 25.2, 24.2 and 21.3 GB of writes, so again nothing needless was written. New bytes went at 380 to 456 MB/s. The disk's state wasn't watched.
- **The restart is slower,** at a median of 1.85 s against the old 1.54, and against 1.52 for `e7933707` on another machine. The p50 of the deletion's window is higher in every pair. Members have since begun to [sync the files that they find](found-files.md), which is a suspect, but that wasn't timed alone here.
- **Latency misses its target of 1.5 times.** The median window's p99 is 4.3, 1.4 and 5.6 times that before the shrink. The first 5 s are still worse than the old build's in every pair.
- **New 3 rose again at its end,** to a p99 of 618 ms, with 123,000 writes/s in that window. We don't know why.
- **Old 1 fell behind its load,** to 95,000 writes/s at worst. Its host was contended, so its p99 of 18 s may not be the release's own doing.

On a second machine, the same commit shrank 15 members with 1 GB to 9 in 1.94, 1.97 and 1.89 s, with no load, and held every check. Each moved 1.28 GB. The first byte came after 0.13 to 0.21 s, and the last after 1.69 to 1.76.
No old release ran there. On that machine, [the benchmark of 1,000 members failed](bugs/no-leader-among-a-thousand.md), and [that of steady load missed its target](bugs/false-failover-under-steady-load.md).

## Separate machines

**The question.** One disk can't show whether the reading back hides behind a drain that links limit, what a survivor takes in now that copies are encrypted, or whether the last copies are held back by their windows or by their links.
With capped disks on one machine, the data is read 1.16 times in a shrink. The smallest cluster with five zones, two leavers in each and several sources for each survivor has 25 members.

25 members of 9 GB shrank to 15 under 41,700 writes a second, with every pod deleted, on machines of 4 cores that lost up to a quarter of their time to neighbours. After the first row, the cluster was grown back each time, and the load was `ebb bench`.
Each row is one run, and every check held. The p99s are rough medians, over windows of 5 s in the first row and of about 2 s in the others.

| Shards; bytes in flight | GB | Seconds to 99%; the last byte; the end | MB/s into each | Until 99% | Write p99 before; in the drain, ms |
|---|---|---|---|---|---|
| 256; 512 KiB a stream | 96 | 37.2; 42.0; 43.0 | 148 | 169 | 83; 240 |
| The same | 73 | 34.1; 43.6; 43.9 | 111 | 141 | 85; 190 |
| **256; 3 MiB shared by a source's streams** | 91 | 32.7; 41.7; 42.1 | 143 | 183 | 75; 180 |
| 512; 512 KiB a stream | 82 | 29.5; 34.3; 34.9 | 157 | 184 | 210; 250 |
| 512; 3 MiB shared | 88 | 31.0; 34.4; 35.2 | 167 | 187 | 110; 230 |
| 512; 8 MiB shared | 76 | 23.7; 27.6; 30.2 | 168 | 211 | 115; 270, and up to 800 |

- **The proof hides.** The reading back, 180 GB, ended with the copies, and survivors' disks gave it 250 to 570 MB/s each.
- **A stream ran at about 40 MB/s,** so we took its window for the limit, and let a member's streams share one. That gained 2 to 30% until 99% of the bytes, which these runs can hardly tell from noise, and nothing in the tail, which it was meant for.
- **The tail is a slow pair of machines.** Each run that we looked into ended on one or two copies at 15 to 19 MB/s, whatever their window. Under the same load, one plain TCP stream into each machine got 7 to 198 MB/s, with a median of 65, and six got 182 to 347, with a median of 250 (14 machines).
- **No rate holds the p99 at 1.5 times here.** With no Ebb in their path, plain streams took it from 70 to 140 ms to 280 to 980 at 60 MB/s a machine, in bursts of 256 KiB, and to 640 to 1,760 at full speed. The pace stayed at 75 to 100%, since it tolerates 2.25 times once survivors are crowded.
- **Smaller shards were quicker,** but the p99 before the shrink was higher in all three runs, and 90 machines had shown no gain. The grain stays.

## Not built

- **Leavers that share their shards.** If all three replicas of a shard left together, only 40% of the shards would be read back, not 78%. That is a quarter of the quick disk's time, and a third at 250 MB/s. But a shrink frees whole hosts, so placement would have to
  align hosts across zones first. And only leavers could then be sources, which between machines would make their links the limit.
- **A shorter tail between machines.** A late copy would have to race a second one from another source, since replicas' files differ.
- **A pace from gateways' own timing.** A member counts a request's time at its gateway and its replicas' round trips, but not the way from the gateway and back. Where latency rose in these runs, a lower pace would have cost more time than the targets leave. On one machine the pace is at 37 to 52%, and 37 is its floor, so a better signal would have little to lower.

## What the fixes of 0.5.0 cost

The main job ran alternately with 200e88c9 and 0ea282fb, on an idle machine. No request failed in any run. We didn't find which fix lengthens the restart. The wait to hear from most members is a guess.

| | 200e88c9 | 0ea282fb |
|---|---|---|
| Shrink, s | 39.5, 47.9, 41.3 | 38.9, 52.3, 41.9 |
| Deletion until every shard takes writes, s | 1.3, 1.4, 1.4 | 2.0, 1.9, 1.8 |
| Write p99 in the median 5 s, ms | 145, 211, 104 | 168, 579, 234 |
| Processor time of the whole run, s | 3,228, 2,949, 2,972 | 3,086, 3,371, 3,098 |
