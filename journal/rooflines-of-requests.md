# The rooflines of a write and a read

## The problem

The main job's steady load, 150,000 writes and 30,000 reads a second on 90 members, took 15 of 32 cores. Its p50 was 28 ms, where that of `735e710f` was 15. Beside Valkey, Ebb missed every target.

Figures are from a quiet virtual machine with 32 AMD EPYC cores and one ext4 disk without a journal, by [`steady.py`](../experiments/write-cost/README.md), in three alternating runs.
Microseconds are those of all Ebb's processes for one write. One cluster's cost drifts by about 4 µs between steps, so a smaller gain doesn't show.

## What a write needs

| For one write of 256 B | The hardware's floor, by estimate | 15 members, 64 deep | 90 members, the main load |
| --- | --- | --- | --- |
| Processor time | 5 µs: a dozen copies and hashes of 330 B take 1, and 30 reads from memory take 4 | 24 | 97: members' loops 63, logs 19, the gateway 13 |
| Wake-ups | None, in a large batch | 0.2, earlier | 0.8 |
| Bytes to the device | 1,000 of log, and up to 870 of tables | | 1,650 to 1,750, and 2,400 to 2,900 while a new log writes zeros ahead |
| Latency | Two round trips and a sync: 0.7 ms | | 28 ms |

In the main load a shard has two writes for each sync, so nearly every write has messages of its own. Three members share each core, and find their caches cold at every turn. The profile is flat: 44% of the time is members' own
code, whose largest function has 3%. Their sockets and wake-ups take 23%, and syncs 18%. So the floor that matters is the 24 µs of a pipeline, and the way to it is larger batches, which cost latency.

Each sync also writes half a block of padding and, on this file system, the inode's block. At 86 syncs for 1,000 writes that makes about 520 B a write.

The records themselves have little to give. One for a `SET` of 256 B takes about 304 B: 275 of key and value, 9 of receipt, 8 of checksum, and 12 of position and lengths. Pieces of 20 KB of the main load's log shrank by only 8% under zlib,
though their frames were small and so had more headers than the main job's. That isn't worth a new format, and a slower start.

## What a read needs

Valkey's read is one packet in and one out: 12 µs alone, and 1.1 in a pipeline. Ebb's crosses a gateway, and with no clock its primary must hear from both followers, since a new primary may have sealed either. That is four exchanges
for one, so the floor of a lone read is about 48 µs until rounds are shared. It takes 52. Its rate is that of one gateway's four loops, at 57,000 a second each.

## What the newer safety rules cost

Each was switched off in a running cluster, between steps with everything on.

| | Logs' threads, µs | Verdict |
| --- | --- | --- |
| `735e710f` | 17.7 to 19.1, and up to 26.7 in a disturbed run | |
| Everything on | 17.3 to 25.9, median 19.6 | The new log and the stamps together cost about 1 µs |
| No mirror | 17.1, 21.7, 16.3 | 2 to 4 µs. It added no bytes, presumably since it is deleted before the kernel writes it out |
| No stamps | 18.5, 23.2, 20.2 | Nothing shows. They are 1 sync in 140 |
| No renewal of leases | 18.9, 19.6, 18.0 | Nothing shows, in the loops either. They are 72 messages a second, but see the restart below |
| No trailers or marks | 21.1, 20.0, 16.7 | Nothing shows |

We had suspected those, and were wrong. The rise, from 85 to 90 µs to 93 to 102, is all in the members' loops: 52 to 55 against 62 to 66. The likely cause is that requests now come from four loops of one gateway, and so in more packets.

## What each change gained

| Change | Without | With |
| --- | --- | --- |
| **An early or late copy is refused at once** | p50 28.4, 28.8, 28.0 ms | 22.9, 22.4, 22.4 |
| **A long pause outlasts a sync** | Loops 62.7, 66.1, 64.5 µs | 58.0, 56.8, 54.0, at the same p50 |
| **The small block that was freed last is used first** | Loops 65.2, 63.3, 64.8 µs | 62.3 to 63.5 in the step before, and 61.3 to 62.6 in the next |
| **A commit's rows are found together** | Loops 64.1, 63.4 µs | 62.6, 61.3. A third pair was disturbed |
| **Fewer maps, copies and checks of an entry** | 25.1 to 26.3 µs, 64 deep | 23.6 to 24.5, with all the others. It has no figure of its own |

- **Refusals.** Each of a gateway's loops is a session, and on a hot slot they fence each other's writes off. Each refusal waited for a commit, though it rests on none. A connection's replies leave in order, so all its others waited too.
  No profile shows this. We found it by reading the gateway for another purpose.
- **The pause.** A sync's end woke the loop, so that acknowledgements would leave at once. But their receivers were pausing too. Pauses of up to 1 ms still end early.
- **The allocator.** The hottest function was mimalloc's, waiting for its next free block. It left the profile, but half of its time went to whoever touches memory next. We had expected 6 µs.

## Tried and not kept

| Way | Figures | Why not |
| --- | --- | --- |
| Two turns in a cycle, or one, in place of three | 87 to 95 µs at 34 ms; 81 to 91 at 38. Against 95 to 114 at 27 to 31 | Latency |
| Cycles half as long again | 82 to 86 µs, 35 ms, and about 200 B less | Latency |
| Cycles of three fifths | 126 µs, 16 to 20 ms, against 22 | A drain needs the cores and the disk |
| Each member's loop pinned to a core | 87 to 93 µs, with a p99 of 136 to 528 ms, against 60 to 90 | The tail |
| `SCHED_BATCH`; pausing while no sync is awaited | Nothing shows | |
| A gateway's loops share a clock, and spare each other's fences (`departures.patch`) | p50 21.5, 21.5, 22.3 ms against 22.9, 22.4, 22.4 | A new rule of safety for under 1 ms. We had thought it the main cure |
| Syncing data by `sync_file_range`, and flushing through another file | Not built. It would save the inode's 350 B | It is durable only by one file system's inner workings |

## Beside Valkey

Thousands a second on 15 members, with microseconds for each. Valkey's are from one run of `ebb-measure valkey`, on another machine of the same kind.

| | Writes, 512 clients | Writes, 64 by 64 | Reads, 512 clients | Reads, 64 by 64 |
| --- | --- | --- | --- | --- |
| Valkey | 61; 69 | 409; 12 | 392; 12 | 3,970; 1.1 |
| The target | 184 | 1,022 | 392 | 3,970 |
| Before | 113 to 120; 99 | 463 to 487; 26 | 208 to 227; 52 | 1,600 to 1,742; 7.6 |
| **Now** | 117 to 120; 93 | 467 to 510; 24 | 220 to 228; 52 | 1,655 to 1,769; 7.6 |
| No pauses | 137 to 143; 118 | 595 to 613; 25 | | |
| No cycle | 122 to 123; 96 | 522 to 543; 23 | | |
| 8 loops in a gateway | 110 to 114; 118 | 544 to 556; 25 | 328 to 340; 60 | 1,997 to 2,012; 7.7 |
| 12 loops, one run | 111; 130 | 548; 25 | 301; 68 | 2,006; 8.2 |

**All four targets are missed.** At these costs they would take 17, 25, 20 and 30 cores, beside the client's 8 threads. So no setting reaches those for pipelines, which need the cost of a request halved, or a gateway's hop removed.
Two things are worth having and weren't built: no pause after a large batch, and more loops only for a crowd that reads.

One later run of `ebb-measure valkey`, at `21805669`, had both on one idle machine. It missed all four targets.

| Thousands a second; µs for each; p99, ms | Ebb | Valkey | Ratio of rates |
|---|---|---|---|
| Writes, 512 clients | 117; 113; 8.6 | 62; 70; 6.3 | 1.89 |
| Writes, 64 clients 64 deep | 540; 26; 27.4 | 369; 13; 14.0 | 1.46 |
| Reads, 512 clients | 318; 63; 4.5 | 404; 11; 2.3 | 0.79 |
| Reads, 64 clients 64 deep | 1,869; 8; 5.1 | 4,488; 1; 1.6 | 0.42 |
| Reads past Ebb's cache, 512 clients | 260; 81; 6.6 | 363; 13; 2.5 | 0.72 |
| The same, 64 clients 64 deep | 1,367; 11; 7.7 | 4,046; 1; 1.7 | 0.34 |

We then tried the pauses again, in alternating steps of 2 s. **The earlier gain didn't recur,** so they stay.

| Thousands of writes a second; µs in members' loops | 512 clients | 64 by 64 |
|---|---|---|
| As it is | 106, 93; 65, 73 | 498, 491; 14, 15 |
| Pauses of 0.25 ms | 106, 105; 73, 74 | 466, 527; 16, 15 |
| No pause in members or gateways, and no cycle | 104, 107; 91, 89 | 454, 523; 17, 15 |

Three last runs of `ebb-measure valkey`, at `0dcc8c01a`, were on a machine where Valkey too was a little slower. Its host withheld 0.7 cores in the second. The last column is from three steps of 2 s there, with the home on tmpfs.

| Thousands a second | Ebb | Valkey | Ratios | Ebb with no disk; µs in gateway + loops + logs |
|---|---|---|---|---|
| Writes, 512 clients | 100, 83, 106 | 58, 53, 60 | 1.71, 1.55, 1.75 | 152 to 160; 35 + 50 + 10 |
| Writes, 64 by 64 | 478, 440, 505 | 364, 336, 364 | 1.31, 1.31, 1.39 | 727 to 770; 4.1 + 11.2 + 2.5 |
| Reads, 512 clients | 320, 245, 294 | 382, 370, 377 | 0.84, 0.66, 0.78 | 323 to 330; 22.6 + 40 |
| Reads, 64 by 64 | 1,817, 1,479, 1,733 | 4,005, 3,785, 3,977 | 0.45, 0.39, 0.44 | 1,850 to 1,863; 2.8 + 5.5 |
| Reads past Ebb's cache, 512 clients | 294, 173, 257 | 355, 351, 393 | 0.83, 0.49, 0.65 | |
| The same, 64 by 64 | 1,313, 1,227, 1,270 | 3,661, 3,854, 4,250 | 0.36, 0.32, 0.30 | |

- **Writes lose a third to the disk, and miss their targets without it,** at 2.7 and 2.0 times. A pipelined write also puts 1,180 B on the device, so that target needs 1,070 MB/s of a disk that sustains 510.
- **Their ratios are a tenth below the single earlier run's.** The two builds weren't alternated, so we can't tell the code's share from the machine's.
- **Lone reads** keep the gateway's eight loops 92% busy. **Pipelined reads** take 8.3 µs, so Valkey's rate would need 33 cores.

The main load then cost 90 new members 110, 111 and 114 µs a write, at a p50 of 21, 24 and 24 ms, while the host withheld 1.3 cores. `200e88c9` had taken 108 to 124 µs on another contended host, and `1e8465f2` took 90 on a quiet one.

## The restart

From the deletion of every pod under the main load, with a million keys. The last store was open after 0.45 to 0.7 s in most runs, and after up to 1.25 s.

| | Longest stall, s | Of which after the last store opened |
| --- | --- | --- |
| `735e710f` | 0.73, 0.77, 1.71 | 0.14, 0.17, 0.26 |
| With the lease | 0.58, 0.68, 0.75, 1.02, 1.10, 1.20, 1.22, 1.29, 1.31, 1.85 | About 0.2 in four runs, 0.4 in one, and 0.6 in five |
| A member asks again when its source polls | 0.69, 0.83, 0.94, 1.15, 1.25, 1.28 | About 0.2 in four, and 0.6 in two |

That half second matches the lease's resend. A member that starts before the gatherer asks at its old address. Asking again on the gatherer's poll wasn't enough, probably because a failed dial swallows messages for 50 ms.
So those now go to the new address, and a new process asks at every tick until its source has answered. [Neither shows a gain by itself](course-of-a-restart.md#what-was-tried).
