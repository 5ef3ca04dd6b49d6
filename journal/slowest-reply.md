# A connection waits for its slowest reply

## The problem

Before the main job's shrink, write p50 was 31 to 47 ms, where `735e710f` had 19 to 22. The generator had also gone from 270 connections to 6 at one address, so nobody knew whose share was whose.

Figures are from quiet virtual machines with 32 AMD EPYC cores and one ext4 disk without a journal. [`trial.patch`](../experiments/write-cost/README.md) switches each change off in a running cluster, and keeps histograms
whose steps are 19% apart. The load is the main job's, on 90 members.

## The same load against both

With a million keys. The old generator was patched to send every slot to one gateway. Each row has two runs of 4 s.

| Servers | Connections | p50, ms | p99, ms | µs a write: all; gateways; loops; logs |
| --- | --- | --- | --- | --- |
| `735e710f` | To all 90 gateways | 14.3, 14.3 | 27, 28 | 84 to 87; 14; 52 to 53; 18 |
| `735e710f` | 6, to one | 23.9, 23.2 | 54, 43 | 73; 5; 49; 18 |
| `1e8465f2` | 6, to one | 22.5, 23.3 | 52, 74 | 89 to 90; 13; 55 to 56; 19 |

So the servers had become no slower. A single request's median was 11 ms, but a connection's replies leave in order. With hundreds under way, its median is the cluster's tail. We had [concluded](load-from-one-address.md#the-cause-of-the-doubled-latency)
that no server can mend that, from a load that had no reads. But a server can shorten its tail, and two things made most of it.

## A write waited for a read, which waited for a write

With 8 GB, one request in a hundred spent 13 to 38 ms in the gateway before it was sent. A write that arrived after its connection's read of that slot had left [waited for the answer](pipeline-order.md), lest the read be sent again and see it.
On a hot key that read waits for the commit of the write before. So the write took two commits, and every later reply waited with it.

| Option | Verdict |
| --- | --- |
| Send the write, and fail the read if it must be sent again | Every failover would then fail reads. Not built. |
| Number each read that follows an open write | It logs reads that no write follows, and misses those that follow another connection's write. Not built. |
| **Send the read anew with a number when the write comes, and ignore the first answer** | Chosen. It is what happens when the two arrive together. |

A numbered read logs its reply, and fails with the write on a shard that takes none. So the write still waits behind more than 16 reads, on a slot that is being retried, or if its client has had a reply of over 4 KiB.

## Some log was always changing its segment

A new segment took two syncs of the folder before its first frame counted, one for its name and one for the [stamp](backups-of-the-last-seconds.md). Retiring old ones waited for the manifest file. That is one sync in 500, but among 90 members
it is 20 a second, and on a crowded disk each lasts 20 ms more.

A busy log now has another thread name the next segment six syncs ahead, watch it for readers and then change the stamp. A copy that listed the folder earlier has the old stamp, and a later one must open the segment. Retirement goes on
once the manifest file has caught up. A log with nothing waiting does both as before.

- Syncing the name and the first frame at once would be simpler, and unsafe. A power cut could leave the frame in a spare, where it would pass for the log's end when that spare next took the name.
- At first a burst's end could leave the empty segment for good, which a test of damage met. A log that rests for 20 ms now gives it back.


## What the load asks of the disk

The disk serves one request at a time, a small one in 9 µs, and takes 510 MB/s of new bytes once its first 13 GB are spent. With 8 GB of data, for one write of 256 B:

| | Floor | Measured |
| --- | --- | --- |
| Bytes to the device | 825 of log, and about 270 of tables, by estimate | 1,790 to 1,940: about 1,070 of log, 300 of inodes, and the rest flushes and merges |
| Syncs of a log | | About 0.08 |
| Requests to the device | 2 for each sync | 0.19 to 0.24, or 3 for each sync |
| Flushes of its cache | | 0.003 to 0.009, since the kernel merges them |
| Processor time | 24 µs, as in a pipeline | 99 to 114 µs: loops 65 to 74, logs 14 to 18, the gateway 14 to 16 |

A sync's median was 1 ms on the idle disk, 8 ms while the merges of the first writes ran, and 11 ms in the drain. A request's was then 11, 19 and 32 ms. So the 47 ms before a shrink was probably that of a disk which was still busy, and in the drain
a request takes about three syncs' time. No redesign of the log would free more than a third of its bytes. These were weighed and not built:

| Idea | Gain, by estimate | Why not |
| --- | --- | --- |
| One entry for all of a shard's writes in a turn, without the values that it overwrites | 14% of the log's bytes at Zipf 1 | Receipts, checksums and splits all assume that a write is logged as it runs. It is the best that is left. |
| Write frames through a mapping whose pages were dirtied ahead, and sync only their range | The inode's request, a third of a sync | Large pages in the cache would have acknowledged blocks written again. |
| A second thread writes the inode while the first writes the data | A third of a sync's wait | Three more wake-ups, and only ext4 without a journal writes that inode. |

## Where it stands

One run of the main job at `96123b1c9` had a write p50 of 22 ms and a p99 of 35 before the shrink. It was on another machine than the 31 to 47 ms, and has other changes too.

Steps of 4 s gave no change a sound figure of its own, since the disk drifts more than they gain. Naming the next segment ahead gave a p50 of 48 ms off, 37 on, 29 off and 26 on. A later try, with nothing switched, went from 20 to 60 ms in 40 s.

So each switch now flips twice a second for 8 to 10 s, in the order off, on, on, off, and each side's histograms are summed. This is one such run of each, with a million keys, on a host that withheld 2 cores.

| Change | Measure | Without | With |
| --- | --- | --- | --- |
| **Reads are sent anew with a number** | A write's mean time at the client, ms | 33.5 | 27.1 |
| | A request's wait in the gateway: mean; p99 | 2.0; 22 | 0.4; 4.7 |
| **The next segment is named ahead** | A write's mean time at the client | 33.6 | 31.6 |
| | A sync's mean time | 4.3 | 4.1 |
| **A memtable is sorted once for its flush** | Processor time for each byte flushed, ns | 21.5 | 18.2 |
| | A write's mean time at the client | 36.2 | 35.8 |

None moved clients' p99 out of its step of the histogram, at 63 ms. Switches that can't affect a flush changed its cost by 1 and 5%, which shows the noise. So the first and third gains are clear, and the second's 6% is not.
On five members of a crowded machine, the first two gave 57 against 54 ms, and 48 against 44. [The restart](course-of-a-restart.md) has its own entry.

Under `valkey-benchmark`, in single steps of 2 s on 15 members, a pause of 0.25 ms gave 512 clients 140,000 writes/s, against 125,000 with 0.5 ms. One step is too little, so the pause is unchanged. With pipelines,
no pause gave 490,000 and 508,000 against 476,000 to 501,000, so the earlier gain of 18% didn't recur. Those wrote about 1,250 B each, at which this disk sustains 410,000 a second.
