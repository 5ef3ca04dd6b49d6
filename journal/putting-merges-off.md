# Putting merges off

## The problem

Merges waited for the wrong things.

- Before the main job's shrink, [they wrote 70 to 140 MB/s](bytes-of-the-main-job.md) to a disk that sustains about 400, only to keep trees of 18 MB at six to eight runs.
- In a removal they let 640 MiB of garbage gather, to keep a proof's readings from being replaced. In `long_drain_outgrows_the_runbooks_size`, members took 3.1 times their live data.
  But a merge now [reads its output back](bugs/new-table-lands-on-old-bad-sectors.md), which counts for the proof, so that reason was gone.

## The rule

| | Runs before any is merged for their number | Garbage |
|---|---|---|
| Usually | 6 to 8 of about one size | A tree is merged at 40 to 70% |
| The log's [cycle](when-to-sync.md) is 5 ms or more, so over 60 logs wait for the disk | 16 | The same |
| In a removal | 24 | Trees are merged only while the whole member is past 40%, where writes begin to pay for it |

It replaces five rules: the extra garbage, a higher limit of runs in a proof, the exception for unread trees, the clearing of garbage before a second try, and the end of all deferring once writes paid.
A tree's merges become urgent at 28 runs, where it was 20.

## Runs

| Option | Verdict |
|---|---|
| More runs whenever clients write (`experiments/drain/fewer-merges.patch`) | Every small shard's reads would pay, also where the disk is idle. Its limit of 12 is also just what the main job's loading leaves, so the merges came in the warm-up |
| Go by the delay of the log's syncs | On paper. A virtual disk's syncs are well above their best even when it is idle |
| Only slow the merges more | On paper. They already ran near the governor's least rate |
| **Go by the cycle** | It is long only where the disk is what is short |

[The main job](bytes-of-the-main-job.md#what-the-changes-gained) then writes a third less before its shrink. Its event loops took 11.1 to 11.8 cores, against 11.5 to 12.2 on another machine, so the further runs cost nothing that shows.

**The main job's size is the best case.** Its trees have 11 to 14 runs when the shrink begins, so none is merged at all. With half again the data they would have been merged once during the loading. Trees of gigabytes have about 16 runs anyway, and
a member with its own disk never has so long a cycle. Those gain only the 8 further runs in a removal.

## Garbage

Debug builds, at a load of 110 to 150. Each figure is one run.

| Garbage in a removal | `long_drain`: peak over live data | `merges_outrun_the_proof`: removal, s | Its longest stall, s |
|---|---|---|---|
| 640 MiB more than usual | 3.12, fails | 71 | 6.9 |
| 80 MiB more | 2.07, and too slow | Over 100 | 6.5 |
| **None** | 1.72, 1.68, 1.69 | 61, 55, 68 | 5.6, 9.4, 7.1 |
| None, and the proof's reading yields to flushes and merges | 1.71, 1.67, 1.68 | 101, 97, 86 | 8.2, 9.8, 11.6 |

The last row is `experiments/storage/reading-back-yields.patch`. We had expected it to shorten the stalls, and it only kept the disks full for longer.

Two of seven runs of `long_drain` with these rules failed, with stalls of 20 and 4.7 s. Their logs weren't kept. A merge that isn't urgent ran at a low priority, and kept that when
writes came to wait for it, so on so busy a machine it may have starved. A merge that begins while writes pay now keeps its priority. Six runs then passed, with no stall over 0.4 s, though at a lower load of 50 to 140.

[The second script's stalls remain](bugs/merges-outrun-the-proof.md).
