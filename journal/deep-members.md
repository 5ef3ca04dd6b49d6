# Deep members, and running out of room

At 333 GB a member, nothing but disk use may grow with the number of keys. `ebb measure deep` and `churn` test that on real members,
in memory cgroups of 512 MiB. docs/internals/storage.md has the current figures. Except under "The runs with the disk to themselves", every run here shared
the machine and its disk with builds and other clusters, at load averages of 10 to 1,000, with spells of several thousand.

## One store was not enough

Depth was first measured on one store, under `ulimit -d` and with the page cache uncapped. From 1 to 10 GB, restart stayed at 0.27 to 0.29 s,
a proof at 1 ms, and memory under 240 MiB. Twenty minutes of overwrites on tmpfs peaked at 273 MiB and 1.91 times the live data, and wrote each byte
3.7 times. It met every target, and showed none of the faults below, which need many clients, a slow disk or a small page cache. We removed it.

## Memory under overload

The first fill reached 455 MiB of private memory, against a budget of 320, with 216 MiB unflushed where the limit was meant to
be 140. Back-pressure only delayed each sync, by 200 ms at most. Writers with 16 MB in flight still got 80 MB/s through, more
than the crowded disk flushed. Making the delay unbounded would have had slow members failed over. So the member now also
admits fewer requests, halving its 64 MiB twelve times over the range of pressure. Unflushed data then stayed under about 120 MiB.

That was not the whole cause: private memory still peaked at 430 MiB. The rest was mimalloc keeping freed memory for a second.
Three members filled at full speed on tmpfs for 28 s, one run each:

| | Median MiB | Most MiB | CPU seconds for each GiB stored |
|---|---|---|---|
| As it was | 265 | 379 | 22 |
| No huge pages | 246 | 330 | 23 |
| Purge after 50 ms | 189 | 280 | 25 |
| Purge at once | 174 | 227 | 27 |
| Purge at once only when near the budget or under back-pressure (chosen) | 186 | 275 | 24 |

## Cold reads looked like a death

Reading 61 million keys back from cold gave up a quarter of the way through. A connection ran up to 1,024 requests without
yielding, and each could wait for the disk. With reads slowed to 20 ms, a test showed the coordinators giving up on a healthy
member. Requests now run in turns of 25 ms.

## Warming

That left a member with one cold read in flight. We had thought that the cure needed operations which can be suspended. It
doesn't: a request is rehearsed against an empty shard to learn its keys, other threads look those up and throw the results away,
and the request then runs as before. No answer depends on the warming, so the simulator needn't model it.

Random 4 KiB reads by 64 clients from three capped members, one run each, on a busy disk:

| | Reads/s | p99, ms | GB read by each member, merges and read-back included |
|---|---|---|---|
| On the event loop | 1,250 (2,810 in an earlier run) | 191 (76) | 6.8 |
| Warmed on tokio's blocking pool | 8,660 (8,420) | 24 (20) | 6.2 |
| On 16 threads of our own, and without read-ahead (chosen) | 8,950 | 21 | 5.2 |

The blocking pool grew to 199 threads for 16 jobs at a time. That member also went on warming once nearly all of its data was
cached, probably because threads short of cores looked slow. So a warming now counts as cold only if its thread slept. We expected
much from turning read-ahead off, since this disk's is 8 MiB. It saved a sixth of the bytes, and little time.

Warm reads from tables on tmpfs, old and new side by side three times: 179,000, 185,000 and 180,000/s against 171,000, 179,000
and 180,000. No warmer was running at their end.

## What the first whole runs found

Three runs of `deep` and one of `churn`, mostly at the same time on one disk (89500b6):

| `deep` | 1 GB a member | 9.9 GB |
|---|---|---|
| Most private memory, MiB | 197, 225, 228 | 247, 234, 237 |
| Restart, s | 0.62, 0.33, 0.33 | 0.36, 1.31, 0.35 |
| Proof and deletion, ms | 27, 16, 5 | 57, 29, 40 |
| Drain, MB/s | 173, 248, 621 | 215, 321, 220 |
| Write p99 after the restart, ms | 19, 13, 1.5 | 80, 709, 110 |
| Write p99 in the drain, ms | 40, 26, 24 | 29, 67, 27 |

`churn` took 149,000 writes/s at a p99 of 106 ms, and missed all three of its targets. Its slowest tenth ran at 0.45 of the median, memory peaked
at 349 MiB, and disk use at 2.17 times the live data (1.76 to 1.92 while no other cluster was being filled).

**Memory.** 50 to 110 MiB was in huge pages. A member that purges at once now also does without them. Side by side for 3 minutes, the
medians were 242 and 208 MiB, and the peaks 314 and 228.

**Disk use.** Only memory and the number of runs held writers back, and large merges ran at low priority.

| Option | Verdict |
|---|---|
| Back-pressure from the amount of garbage | Rejected. After a mass deletion it would hold writes until most of the member had been rewritten, and free nothing sooner |
| Only make large merges urgent when garbage is high | Not built alone. Nothing would stop writers from outrunning one merge thread |
| Each written byte owes merging, and back-pressure follows the debt (f90dc27) | Chosen. Writes go at the pace of merges, however much garbage there is |

The price rises from 0 at 40% garbage to 8 bytes at 55%. Keeping a 10 GB shard's runs few takes up to 5 of them, and the other 3 free more
than the write added. Two more things counted against the bound. Replaced tables waited to be freed with pauses, which now stop while many
wait (f6ea021). And the benchmark had missed files that were removed but still open, so the figures above may be low (b5fc0ba).

Merging by the share of garbage was wrong for small members. One with 58 MB of live data wrote all of it again after every other flush. Letting up to 60 MiB
gather while writes go on cut the bytes written by a fifth (2872f0c).

**Latency after a restart.** We blamed writes that wait behind cold reads on their own connection. That was not all: writes on other
connections waited up to 185 ms too, because the first reads ran on the event loop and opened a dozen tables each. A deep store now opens its tables in the
background and starts with warming on, which cut that to 57 ms (ae6fdb7). The benchmark now also times writes on connections that carry no reads.

## What 10 GB doesn't show

Found by arithmetic, and not by a run. At 64 MiB a table, 333 GB is over 5,000 files. That was more than stayed open, and each is in every checkpoint
and proof. An open table also keeps its top-level indexes in memory, outside the block cache. Tables now reach 256 MiB, those of long runs have index parts four times
as large, and open tables have a budget of 40 MiB (1a475dc).

## The runs with the disk to themselves

Writes among reads were at most 0.7 ms slower at p99 than writes alone, at either depth. So on a disk that isn't crowded, waiting behind cold reads
matters little. What remains of the gap in p99 coincides with the merges that the fill leaves. We had taken 15 s to be enough for them,
but at 9.9 GB the disk's counters show them running for about 50 s in one run, and until the drain began in the other. We left the
benchmark as it is, since a deep member under writes has such merges too. A run that waits for them would tell their cost from that of depth itself, and
is the next thing to try. We don't know where a proof's extra 4 to 10 ms go.

`churn` met all three targets at about the rate at which it had missed them. The code and the crowding both changed, so the run doesn't say which
helped more. The members warned of back-pressure 77 times in the fill, for memory, and once in the 30 minutes, at 44% garbage. So the full price of garbage
has been reached only in a test that stalls merges, and not on a disk that is lastingly too slow.

## What a full member does

`volumeSize` used to limit only placement. Refusing at the primary, on the coordinators' word, was chosen over having each
replica say so in its acknowledgements: the coordinators already know every size and capacity, `status` then can't disagree
with what clients see, and a refusal is safe however stale. The price is a lag of up to half a second.

The error is `OOM` because stock clients know it and don't retry it, as they would `TRYAGAIN`. As in Redis, the command decides,
not the size of its value. A shard's size includes garbage, which normally may reach 70%, so deleting a fifth of the keys would
have freed nothing. Shards near the limit are therefore kept compact.

## Found on file systems that really fill

Injected errors had covered only the volume. With a host's whole folder full:

- Every role aborted as soon as it logged. The logging library reports a failed write with `eprintln!`, which panics.
- Shards kept taking the full member back, and stalled for up to 19.8 s. Such a member now counts as stalled before its disk is
  quite full. The longest stall in the next run was 0.17 s.
- The orchestrator stopped with no word of why, since its log was on the same disk, and advised moving a sound store aside.

## Found by fuzzing

Nothing on the paths that unauthenticated bytes reach. Behind valid checksums, five inputs reached assertions: a log entry that
replaces a committed one; a missing spill file wholly below the log's base, which a real store can have; and in a coordinator's log, node id 0, an entry that doesn't decode, and an illegal change of
membership. The spill file's loss is now survived, and the others are errors. For the last, a spare Raft node makes every change of membership in the log before the real one does.

## A drain that outran the heartbeats

The test of a drain that runs out of `volumeSize` failed in two runs of the suite. We first blamed a busy machine, but it takes a quick one: 7 MiB were written, and the drain resumed
and ended, within 0.3 s, so the leader judged room by sizes from before the write. Having the test wait for the new sizes passed five times of five, but only avoids the race, so it was
not kept. The cure is still to be built: fresh sizes before a drain's copies start, or a check at the receiver.

## The runs behind the storage page

Three members of 32 shards, each holding every key, with 128 B values and default settings. Each ran in a cgroup of 512 MiB, page
cache included. The machine was a 32-core VM with 125 GiB of memory and one ext4 disk, which the three shared. Nothing else loaded that
disk, but builds and tests shared the cores (load average 20 to 51).

```sh
ebb-measure deep --cgroup DIR    # 12 minutes, 42 GB of disk
ebb-measure churn --cgroup DIR   # 35 minutes, 20 GB
```

`DIR` is a memory cgroup, of either version, in which you may make others. Only version 1 has been tried.

### Depth

`deep` fills the members, waits 15 s, kills them and empties their caches. It then sends 5,000 writes and 1,000 reads a second, and
1,000 writes a second on connections of their own, whose latency is given here. After 40 s it replaces a member. Each cell has two runs, in order,
at 0e3294c:

| | 1 GB a member | 9.9 GB | Target |
| --- | --- | --- | --- |
| Keys read back, all right | 6.1 million | 61 million | Met |
| Most private memory, MiB | 228, 222 | 205, 224 | 320 (`cacheSize` plus 256): met |
| From death until every shard takes writes, s | 0.28, 0.21 | 0.19, 0.28 | Flat: met |
| Proof, ms | 9, 8 | 13, 18 | Flat: missed, by 4 and 10 ms |
| Second proof and deletion, ms | 11, 9 | 22, 19 | Flat: missed, by 11 and 10 ms |
| Drain, MB/s | 403, 472 | 525, 372 | Flat: met, 30% faster and then 21% slower |
| Write p50 in the first 20 s, ms | 1.2, 1.0 | 1.1, 2.2 | Flat: met in one run |
| Write p99 in the first 20 s, ms | 2.9, 4.0 | 5.9, 11.5 | Flat: missed |
| Write p50 in the next 20 s, ms | 1.1, 1.0 | 1.1, 2.4 | Flat: met in one run |
| Write p99 in the next 20 s, ms | 2.9, 2.8 | 10.7, 11.1 | Flat: missed |
| Write p50 in the drain, ms | 1.9, 1.6 | 1.8, 2.7 | Flat: met in one run |
| Write p99 in the drain, ms | 12.2, 10.6 | 10.4, 13.6 | Flat: met |

The larger members were still merging what the fill had left for most or all of the 40 s, with up to 540 MB/s going to the disk against
about 60 for the smaller. That is the likely cause of their slower writes, but no run has waited for the merges to end. A proof reads no rows:
it waits for log syncs and checks each table's size.

### Overwrites and deletions

`churn` fills each member with 24 million keys (3.5 GB). For 30 minutes it then keeps 4,096 writes in flight, nine overwrites to each
deletion, on keys chosen evenly. One run, at 0e3294c:

| | Measured | Target |
| --- | --- | --- |
| Writes | 262 million, at 146,000/s. None failed, and no member restarted | |
| Keys read back, all right | 24 million | Met |
| Write p50, p99 and longest stall | 26, 61 and 174 ms | No collapse: met |
| Rate in each 3 minutes | 126,000 to 164,000/s; the slowest was 0.89 of the median | 0.5: met |
| Most disk use over live keys and values, log included | 1.77 times, and 1.73 from the tenth minute on | 2: met |
| Most private memory | 255 MiB in the fill, and 238 after it | 320: met |
| Bytes to the disk for each byte that a replica took | 4.8 | |

Back-pressure held the fill to the pace of flushes. After it, merges kept up with all that the clients could send on busy cores: garbage
brought a warning only once, for a delay of 10 ms.

### Cold reads

With 3 GiB of 4 KiB values under the same cap, 64 clients got 8,950 random reads a second, at a p99 of 21 ms. That was one run at
d2c72fa, on a disk that `churn` was using too:

```sh
ebb bench NAME --data 3GiB --value-size 4KiB --mix get=1 --skew 0 --clients 64 --duration 15s
```

## The budgets as they were last tuned

| What | Bound |
| --- | --- |
| Entries and memtables | 80 MiB for the process. Once the oldest entry is 40 to 60 MiB behind the log's end, all shards are flushed in turn, during the next 16 MiB. After 30 s without a write, a store that holds over 2.5 MiB flushes everything |
| Start-up | Reads the log, which the same window bounds, and lists the folder. It waits for no table |
| Block cache | `cacheSize` |
| Open tables | 4,096, or a quarter of `ulimit -n` if that is less, and 40 MiB of their top-level indexes |
| Log held for an absent replica | 64 MiB a shard, or half its tree if that is more. A stand-in's is not capped |
| Space | 6 to 8 runs of about one size are merged. All of a shard's runs are merged when its garbage, estimated by sampling at each flush, reaches 40 to 70% of its live data. That needs free space for one shard. Under 60 MiB of garbage in the whole member waits until writes pause, unless a fifth of a shard has been deleted |
| Garbage | As the whole member's goes from 40 to 55% of its live data, each byte written owes from 0 to 8 bytes of merging, and the shards with the most go first. Under 80 MiB is free |
| Back-pressure | Each sync waits, up to 200 ms, while memory is between 80 and 140 MiB, a tree has 40 to 56 runs, or writes owe 80 to 320 MiB of merging. Meanwhile the member admits fewer requests: from 64 MiB of unanswered ones down to one for each connection. Its log warns of it |
| Freed memory | Goes back to the system after a second. Under back-pressure, and above `cacheSize` plus 160 MiB, it goes at once, and the member takes no huge pages |
| Bulk writes | A flush or merge sends 256 KiB at a time. The slower the log's syncs are than their best, the longer it waits between pieces: up to 40 ms for a flush and 500 for a merge. With no clients, or under back-pressure, nothing waits. A copy from another machine writes 1 MiB at a time past the kernel's cache, but for the last 2 to 3 MiB of each table |
| Syncs | A busy log whose syncs are lastingly over 1.1 ms slower than their best spaces them, up to 7 ms apart. Many clients who wait over 4 ms anyway also space them, up to 3 ms |
| Removal | Files are freed 4 MiB at a time, with pauses unless more than 80 MiB and a twelfth of the live data are waiting. A destroyed volume is renamed to `.trash-*` at once, and then freed |
| Scrub | 4 MiB about every 15 s, or what it takes to read everything in a week |
| Threads | One when idle. Up to 2 flushes, 2 merges, a scrub, a file remover, 4 table openers and 16 warmers come and go |
