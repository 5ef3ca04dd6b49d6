# Reading back beside the drain

## The problem

A replica read its files back when the first proof came, and what had passed counted while proofs kept coming. Three scripts showed what that let through:

| Script | The fourth release | Now |
|---|---|---|
| `proof_reuses_an_old_read_back`: bits flip between two removals | 11 of 12 values had two sound copies when the folder went | None |
| `proof_reads_the_cache`: btrfs with compression, or ext4 with `data=journal`, answers a direct read from its cache | Neither bad copy was found, and the key was lost | Both are found |
| `restart_repeats_the_read_back`: every pod is deleted at 70% | The data was read 1.76 times after the drain | 1.23 times in the whole shrink |

Files that arrived after a member's first proof weren't read at all, and all the reading followed the drain.

## What a pass is tagged with

These were weighed by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| The time of the exclusion | It compares two machines' clocks |
| The cluster's count of exclusions | Each replacement in mid-shrink would void every pass, for every leaver |
| The highest exclusion that the member has heard of | A lineage that gives way may leave a member with a number above all that follow |
| **Each exclusion by name, with when this member first heard of it** | |

The map records the version that excluded each leaver. A proof names it, so the order that starts the reading early decides nothing, and may be late or lost.
Only the member's own clock is compared with itself. Passes lie among the marks, with the kernel's boot id and the process that wrote them, so they count only
while the mark is unbroken. A failed read voids them all, and a process that stops for its disk removes the file. A bad checksum voids only its own
table's, or twelve bad bits would have started the reading twelve times.

## When it runs

The coordinators say how long the copies will last, and a member reads fast enough to finish what it has in half of that. With tables arriving at a steady rate,
what is unread then falls to nothing as the drain ends. It [takes turns](#seats) with others on its disk, waits while over 20 minutes are
left, and runs flat out once the drain is over. A pass that has lapsed is made again only when a proof asks, or a removal that is held up would read for ever.

The log's last segment can't be read for each nonce: 8 MiB at 4 MB/s outlasts a round, and the proof would never pass. It is read once after a shard's first
request. By then the leaver is out of the epoch, so it has nothing that is logged later.

## Under heavy writes

A round needs every replica to have nothing unread within the same 2 s, and each new segment, flush and merge gives one something to read. With reads capped at
15 MB/s, under 10 MB/s of overwrites, one removal took this long. Debug builds, on a busy machine:

| Design | 8 members to 7 | 5 to 4 | Longest stall of a write |
|---|---|---|---|
| The fourth release, which skipped new files | 8 s | | 0.1 s |
| Every new file needs a pass | 101 s, over 120 s | | 0.8 s |
| While proofs ask, a merge reads its tables back before they are installed | 45 s, 80 s, over 120 s | | 5.1 s |
| **The log is read only as far as it reached at the replica's first request** | 10 s, 12 s, 38 s | Over 100 s | 0.8 s |
| Both | 17 s, 19 s, 28 s | 41 s | 3.2 s |

Merges were the first guess, but the log mattered more. The argument for the last segment holds for all later ones. A replica that takes a new copy may log old
entries again, so its first request counts anew.

Only both together end the harder case, `merges_outrun_the_proof`. But in 3 of 7 runs with merges that read, writes stalled for over 2 s, and in two of them some timed out. The cause wasn't
traced; merges that fall behind do hold writes back. That design is kept as `experiments/storage/merges-read-back.patch`.

"By then the leaver is out of the epoch" had a gap. A leaver can stand in later, when a survivor fails, and then has entries from after the first request. So a first request now counts for one epoch.

## Putting merges off

[A simpler rule](putting-merges-off.md) has since replaced these.

In that script the fullest member flushes 8 MB/s, and reads 15. Any merging that keeps its garbage steady writes at least 8 more, so no steady state has a moment with nothing unread. The removal has to end within a
stretch in which garbage grows. Debug builds, on a busy machine:

| While a removal concerns the member | Removal |
|---|---|
| No merge until a tree has 16 runs, or the member 640 MiB more garbage than usual | Over 100 s. Its small disk made for small flushes, so trees reached 16 runs in 10 s |
| 36 runs, for a tree that is read and that a proof has asked for. It all ends when any member is 85% full | 33 s, and over 100 s. The disk was that full after about 31 s |
| **Unread trees still free their garbage, it ends only at 90% or when a copy lacks room, and a second try starts with 10% of garbage** | 34, 33, 61 and 49 s |

No write stalled for over 0.6 s in any of these. The price is space, and reads that look at more runs, for as long as the removal lasts. Merges that are running when it begins are called off, since a copy would have their
output thrown away. A process also puts its merges off for its first 3 s, or each deletion of pods would start some before the order came. This mattered even more for [speed](roofline-of-a-shrink.md).

## The time left

Each member reports what it has yet to read, and how fast its device gave the last pieces. The scrub keeps that figure fresh before any removal. The leader adds the copies that are on their way, and takes the member that needs longest.
The time left is the longer of that and the copies' time, plus the logs. Adding the two would suit a disk whose reads and writes share one limit, but there the measured speed already falls once the drain runs. A dry run can't know that, and is then too short.

`time_left_leaves_out_the_proof` has a shrink of 46 s, of which the copies take a few. Each estimate over the truth:

| Speed | Dry run | A quarter of the way | Half |
|---|---|---|---|
| Of each table's reader | 1.31 | 1.04 | 1.43 |
| Of all readers together, the log's too | 1.55 | 0.90 | 0.95 |
| And the log's scrub follows the tables', where it ran beside it | 0.63 | 0.92 | 0.97 |
| And the scrub reads 16 MiB at a time, not 4 | 0.80 | 0.80 | 0.94 |
| And the pace makes no pauses, and 4 MB after a rest of 0.5 s don't count | 0.71, 0.77 | 0.98, 0.94 | 0.99, 0.94 |
| **And 1 ms is a rest, and a scrub's first 16 MiB have no pauses** | 1.02 | 0.99 | 0.96 |

Each figure is one run. A cap lets a reader that pauses save up for bursts, so only an unbroken reading shows its rate. The scrub's pauses for the governor were enough to overrate it by a third.

## The last seconds

With 90 members on one disk, 1.6 to 2.0 s passed from the last `drained` to the last `destroyed`, in which the device read about 2 GB of logs. Full segments are now read in the drain's last 4 s.
The operator also waits for each proof, so a leaver that drained half a second early held up the others' records, and had the logs' ends read twice. In a small shrink three such waves took 1.2 of its 2.0 s. No proof now begins
while the rest of the drain will take under 3 s. Neither [showed a gain](roofline-of-a-shrink.md#where-it-stands) with 90 members.

## Seats

Clients' latency was worst in a shrink's last seconds. Each of 54 survivors kept a read of 256 KiB at the one disk, for the pace's share of the time, and two without a pause once the drain had ended. The device then completed 5,000 to 10,000 writes a second, against 25,000 before.
Its scheduler, `mq-deadline`, serves two batches of reads for each of writes, which would explain that.

| Option | Why not |
|---|---|
| Divide the share of time by the members on the disk | The last reader would crawl on an idle disk |
| Divide it by those that are reading, as the leader or the disk's usage file counts them | The count is two heartbeats late, and all begin at once |
| A few locks | A frozen member would hold one |
| **Eight seats that lapse, in a file in memory. The pace sets the size of a piece** | |

The main job, one run each, on different machines, and with a day's changes to writes in between. Latencies are medians over quarter seconds.

| Write p50; p99, ms | Before | With seats |
|---|---|---|
| Before the shrink | 46; 70 | 22; 34 |
| While the disk is quick | 62 to 110; 107 to 259 | 36 to 42; 55 to 78 |
| While it is throttled | 103 to 124; 147 to 191 | 64 to 124; 86 to 198 |
| In the last 2 s | 545; 680 | 26; 65 |
| From the last `drained` to the last `destroyed`, s | 1.8 | 1.7 |
| The same from 15 members to 9, with no load | 0.8 to 1.0, to the end | 0.12 to 0.24 |

## The log's last segment

After the last `drained`, 54 survivors still read 1.83 and 1.95 GB of logs, and 0.1 GB of tables (`experiments/drain/trace.patch`, two runs on a contended host). At 1,070 MB/s, that was the time to the last `destroyed`. It had three causes.

- A segment is an old file that is written over, so the last was read to its full 8 MiB, of which half is stale on average.
- A shard's first request must precede that reading, and a member's shards ask over tens of milliseconds. So it was read two or three times, and again once it was full.
- Full segments were queued one in a heartbeat, and a proof took the oldest first, which are the likeliest to be retired.

| Option | Verdict |
|---|---|
| Larger pieces | The same bytes, with more latency. Not built. |
| Count the reading from the epoch's start, not from the first request | Wrong: a leaver escorts the new epoch until its activation, and so has later entries. |
| Keep the number and place of the last frame that passed | The checks for gaps, the manifest file and the mirror would each need a second form. Not built. |
| **Keep the bytes that passed, add the rest up to the last sync, and check the whole as before** | It holds up to a segment in memory, for 4 s. |

The kept bytes end two blocks before the last frame, since the open block has two places. A pass that builds on them is dated by the first, and a later exclusion or an I/O error voids them. Any gap has the segment read from its start.
A reading stops early only at a header which shows that the last synced frame is behind it, so a log that has lost its end is still read whole.

10 members shrank to 6 with 250 MB under 12,000 writes a second, alternately. These are debug builds on a busy machine, so only the bytes count.

| | Before | After |
|---|---|---|
| Read from the device after the last `drained`, MB | 176, 177, 168 | 51, 52, 100 |
| In the whole shrink | 1,167, 1,131, 1,124 | 1,037, 987, 1,060 |
| From there to the last `destroyed`, s | 0.73, 0.40, 0.36 | 0.30, 0.53, 0.43 |

In [two runs of the main job](roofline-of-a-shrink.md#the-last-round-of-changes), that time was 0.68 and 0.67 s. It had been 1.6 to 3.1, on another machine. In three alternated pairs for 0.6.0, it went from 1.7 to 1.9 s to 0.4 to 0.8.

The test of this failed one run in eleven on a busy machine. A request that was repeated while its reading ran ordered a second, needless one, which passed the test's entry just before it was spoilt. A reading now starts only if the last began before the request.

## Past the cache

Dropping every file's pages first would be simplest, but would empty a survivor's cache just as it takes on the leavers' clients. So pages stay where the kernel
reports an alignment for direct reads and the file system is ext4 or XFS, and are dropped everywhere else. ZFS has a cache of its own, and wasn't tried.

## What it costs

Tables that are flushed or merged during a drain are now read too, and a proof may wait one more request, 200 ms, for the newest. Damage that comes after a table's
pass is left to the scrub and to parity.

In one shrink from 10 members to 5, with 500 MiB and 8,000 requests a second, 0.58 s passed from the last `drained` to the last `destroyed`, against 1.00 s in the
fourth release. That was a debug build against a release build, on a busy machine. The main job wasn't timed with this change.
