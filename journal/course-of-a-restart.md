# The course of a restart

## The problem

In the main job, 1.2 to 1.5 s pass from the deletion of every pod until every shard has taken a write. The target is 1 s. Only the opening of stores had been timed. The path has a dozen
timers of 10 to 500 ms, and we expected to find some of them in the way.

## Where the time goes

[`trial.patch`](../experiments/write-cost/README.md) logs each step. These are two runs of the main job, on two virtual machines with 32 cores whose hosts withheld 2 to 3 of them.
Times are milliseconds from the request, for the median and the last of the members, shards or writes.

| Step | First run | Second | What limits it |
|---|---|---|---|
| The request is stored, and pods get their signal | 52; 57 | 42; 45 | A sync on the busy disk |
| **The old process has ended** | 368; 778 | 359; 724 | A lock in the kernel |
| The new one runs | 410; 790 | 389; 742 | |
| **Its log is replayed** | 715; 924 | 736; 964 | Cores |
| Its store is open | 731; 931 | 755; 968 | |
| The coordinators have a leader | 845 | 786 | Most voters' stores |
| The member is up | 879; 938 | 830; 972 | One commit |
| It has a lease | 915; 944 | 860; 979 | |
| The shard serves | 1,018 | 1,043 | The last member, two commits and a sync |
| Writes that had waited in the gateway are done | 1,087; 1,198 | 1,175; 1,238 | The backlog |
| **The demo's own writes are done** | 1,395 | 1,406; 1,495 | The backlog |

- **No timer is in the way.** Hosts hear of addresses in batches 90 ms apart, but had them all 100 to 170 ms before the last store opened. From then to the median shard's service is 75 to 87 ms.
  Every shard waits for the last member, since any disk may show that the map is old.
- **From 0.1 to 0.7 s, 30 to 32 cores are busy.** In the first 0.8 s, 28% of all processor time, or 7 s, went to the dying members' `exit_mmap`. The unmapping itself was 2%, and the kernel's spin locks were 31% in all.
  A member had 76 MiB, of which 60 were in pages of 4 KiB, so 90 processes gave back 1.4 million pages at once. A member with a machine to itself has no such queue.
- **The demo's writes wait behind the load's.** A second's stall leaves 180,000 requests, and copies resume at the same moment, at 1 GB/s. The demo's writes reached the gateway at 781 ms.
  They were [fenced off](bugs/uncertain-lands-later.md) at a median of 1,237 ms, some again at 1,365, and done at 1,406.

With a million keys, no drain and members that were only 5 s old, the last process had ended after 91 to 152 ms, and the longest stalls were 0.77, 0.78 and 0.81 s.
That cluster's first restart, when its members were 45 s old, had taken 506 ms and 2.1 s.

## What was tried

| Way | Figures | Verdict |
|---|---|---|
| Young members with and without huge pages | The last had ended after 71 to 162 ms in five runs, against 199, 244 and 370 | Small pages are the likely cause |
| An agent stops all its pods, and kills one at a time | 177, 191 and 239 ms, against those three. The last store opened after 784 to 972 ms, against 710 to 937 | No gain. Its run of the main job timed out before the deletion |
| The allocator frees only whole huge pages (`MIMALLOC_ALLOW_THP=2`) | Nine members of 270 MB had 123 and 126 MiB each, against 88 and 93. Small pages were 81 MiB, against 75 | No gain: a range that began with small pages keeps them |
| The kernel is told to gather a heap into huge pages (`MADV_COLLAPSE`) | Small pages fell from 40 MiB to 15, and the whole rose from 49 to 74 | Not built |

A member starts without huge pages, so that an empty one takes under 2 MiB. Later ones are split whenever the allocator frees a part. So only the last two ways together would keep a heap in them.
That costs every member 40 to 50% more memory, and helps only where dozens die on one machine at once. We left it.

Three earlier changes to this path were switched off in turn, eight times each, with 30 members at 3,000 requests a second on a crowded machine. Figures are milliseconds after the last member was up, as median and range.

| | The last lease | The gateway's last link | The stall's end, roughly |
|---|---|---|---|
| With all three | 16 (6 to 176) | −8 (−57 to −3) | 100 (61 to 181) |
| A new process asks for its lease only twice a second | 7 (4 to 17) | −4 (−8 to 3) | 96 (48 to 129) |
| A failed dial drops its messages | 22 (4 to 47) | −10 (−33 to −4) | 98 (73 to 200) |
| A gateway doesn't dial a member as soon as the map shows it back | 18 (3 to 75) | −6 (−80 to −1) | 83 (45 to 271) |

**None shows a gain of its own.** They were made for [a wait of half a second](rooflines-of-requests.md#the-restart) at 90 members, which these runs never met, and nor did the 18 traced restarts at that size.
One may cover for another, so the first two were also switched off together, eight times at 90 members. The last lease came after 134 ms (30 to 323), against 59 (18 to 389), which the noise could explain.

## Since a start syncs the files that it finds

Three restarts of young members at `0dcc8c01a` stalled writes for 0.92, 0.95 and 1.23 s, against the 0.77 to 0.81 above. The last store was open after 0.70 to 0.77 s, against 0.58 to 0.69, and the last member then waited at most 20 ms for those syncs.
That was another machine, so the change's cost isn't settled.

## Where the processor time goes

Three restarts of 90 members under 80,000 to 120,000 requests a second were profiled at `64d8845b`, on a crowded machine. Each took 14 to 17 s of processor time, up to the moment when the cluster had converged.

| Work | Seconds | Remark |
|---|---|---|
| Replaying logs | 4 to 5 | Reading is a quarter. The rest is spread over a dozen functions that decode, check, hash and insert |
| The old processes' exits | 0.6 to 2.2 | It was 7 in the main job, above. Four fifths is spinning on two locks |
| Syncing the files found | 0.6 to 1.3 | The median member also waited 80 to 280 ms for it. [Now only new tables are synced](found-files.md#tables-that-the-last-process-had-synced) |
| The gateway's backlog | 0.6 to 1.0 | |
| Agents, the orchestrator and their watches | 1.5 to 2 | |

**The exits have a floor.** A small program made 90 processes with 60 MiB of small pages each, and killed them so many at a time, at real-time priority. Each cell has two runs.

| At a time | Until the last had ended, ms | Processor time, s |
|---|---|---|
| 90 | 544, 527 | 16.2, 15.6 |
| 8 | 444, 472 | 3.4, 3.7 |
| 4 | 529, 513 | 2.1, 2.0 |
| 1 | 1,280, 1,376 | 1.3, 1.4 |

So this kernel takes back about 3 million small pages a second, however many cores try. Taking turns would save processor time, but the last member would end no sooner. Only fewer pages can help.

| Way | Heap after 80 s of load, MiB | Of which small pages |
|---|---|---|
| As shipped | 76 | 62 |
| Freed memory is kept for 30 s | 105 | 64 |
| Only whole huge pages are freed | 98 | 62 |
| That, and the heap is gathered into huge pages once they are allowed | 102 | 29 |

We had blamed the allocator's holes for the small pages. But most are simply older than the switch: a member allows huge pages once its tables hold 8 MiB, and its heap has 45 by then.

A helper process that shares the member's memory could keep it alive past the restart. We didn't build that: it doubles the processes, and serves only a machine on which dozens of large members die at once.

## With huge pages, and fewer syncs

`regressions/measures/restart.py` ran the main job with 4 GB, alternately before (`ba3e6162`) and after, on an idle machine with 32 cores. *After* has the gathered heap, the skipped syncs, and [the control plane's savings](forty-clusters-on-one-machine.md#telling-each-process-less).
Times are milliseconds from the request, in each of three runs.

| | Before | After | Whose gain it is |
|---|---|---|---|
| The last old process has ended | 568, 470, 444 | 162, 254, 322 | Huge pages |
| The operator recreates the pods | 258, 178, 288 | 101, 172, 120 | Probably the same, since it waited for a core |
| The last store is open | 970, 921, 997 | 652, 793, 687 | |
| The median member then waits for its syncs | 185, 173, 158 | 56, 41, 46 | The skipped tables |
| The last member reaches the leader | 1,072, 993, 1,075 | 701, 810, 705 | |
| **Every shard has taken a write** | 1,440, 1,380, 1,440 | **1,060, 1,150, 1,070** | |
| Write p99 in those 5 s | 1,253, 1,163, 1,253 | 864, 975, 881 | |
| A member's heap, and its small pages, in MiB | 80 to 83; 66 to 68 | 120 to 125; 41 to 43 | |

No run had one change alone, so the last column is read from the steps. These runs have half the main job's data, so they don't compare with its 1.8 s.

**The price is half as much memory again for a busy member,** which is what its heap takes at its peaks anyway. That was why we had left this. We took it now because the limit is unchanged: from 160 MiB beside its cache, a member
frees small pages at once, as before. The scripts that bound a member's memory still pass.

**The target of 1 s is missed** by 0.06 to 0.15 s. Of what is left, 0.2 s pass before the median pod starts, 0.4 s go to replaying logs on all 32 cores, 0.1 s to the last member and the election, and 0.35 s to the new epochs and the backlog of requests.
Replaying is the next thing to make cheaper. Nothing was tried there.
