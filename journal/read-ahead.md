# What held up a member's requests

## The problem

On real machines, with data three times memory, write p99 was 33 to 44 ms before any shrink. With no data it was 23 to 27. We looked for whatever makes the event loop or
the log's thread wait for the disk.

## The kernel's read-ahead

Writes of merges and copies go in pieces of 256 KiB, so that no sync waits behind much. Their reads had no such limit. These disks read ahead 8 MiB, and a merge goes through
its seven inputs in step, so it asks for 56 MiB at once. The disk's queue serves reads first.

`experiments/storage/read_ahead.py` syncs a log beside 150 MB/s of such reads. Three runs of each, on a disk that other work was using:

| The reader | Longest sync, ms | Time spent in syncs over 15 ms | Its processor time, s |
| --- | --- | --- | --- |
| None | 9 to 16 | 0 to 0.5% | |
| With the kernel's read-ahead | 88 to 92 | 14 to 16% | 1.0 to 1.4 |
| **256 KiB at a time, with read-ahead off** | 9 to 15 | 0 | 0.5 |

We had expected small reads to cost more processor time, and they cost less. `lsm-tree`'s scanner opens its own file, so we now decode its blocks from ours. A copy's source
asks for 512 KiB ahead of what it sends. Nothing showed on one machine, because there the files were always cached.

## Rare cold reads

Reads went to other threads only once one in sixteen was cold, since handing one over costs about a sixteenth of a wait. That weighs throughput, and not latency: a loop
that has time to spare loses nothing by a hand-over, while each wait holds up every shard. A store of eight times its cache now also hands over up to 4,000 reads a second, however few are cold.

With 4% of the tables dropped from the cache under 2,000 requests a second, five event loops read 300 KiB from the device in 8 s before the change, and 4 KiB after it.

## Looked at, and left

| Suspect | Finding |
| --- | --- |
| Receipts | A new primary reads each slot's on the event loop, once. They are rewritten all the time, so they lie in the newest runs, which are cached |
| Opening and removing tables | Jobs open what they write, and another thread frees blocks |
| Installing a copy; a split | One manifest, and at most 512 KiB of log in a turn. A step of splits logs an eighth of memory again |
| Threads' priority | Merges, trims, scrubs and copies are lower already. Flushes and urgent merges aren't, since writes wait for them. `SCHED_IDLE` would let a core go sooner, but a process without privileges can't leave it when merges fall behind |

Storage is not all of it. In the last 30 s of a shrink on 90 machines, with disks under 20% busy and no merges, p50 was still 19 ms and p99 47 to 57.
