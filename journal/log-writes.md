# Log writes

## The problem

Every write waits for three log syncs, and in the main job 90 logs share one disk with the copies. The target is a p99
under 25 ms while 850 MB/s are copied.

## Three ways to write a frame

`storage_bench drain --keys 400000 --seconds 8 --streams 4,8,16` at 3d20953: 90 stores in one process, each taking 5,000
writes/s of 256 B, with no network. The machine was a 32-core VM with nothing else on it, and ext4 without a journal,
mounted with `discard`. Times run from when a write was due until it was durable. Each row is one run.

| Log | No copies: p50 / p99 ms | 4 copies: MB/s, p99 | 8 copies | 16 copies |
| --- | --- | --- | --- | --- |
| Growing file | 14.5 / 368 | 315, 60 | 586, 71 | 651, 120 |
| Buffered, over zeros and reused segments | 8.4 / 77 | 157, 184 | 365, 56 | 644, 48 |
| The same | 7.3 / 53 | 410, 25 | 556, 27 | 809, 40 |
| The same, from the row-streaming run | 6.1 / 19 | | | |
| `O_DIRECT` and `O_DSYNC`, over the same | 5.1 / 12 | 532, 19 | 817, 27 | 299, 416 |
| The same | 5.3 / 22 | 600, 15 | 962, 23 | 417, 366 |

The runs are short and vary a lot, but a growing file is plainly worst. Writing zeros ahead doubles the log's bytes only
until it starts to reuse segments, after about 70 MB.

Direct writes were quicker up to 8 copies. Both direct runs then collapsed at 16, with CPU use falling, which looks like
throttling below the VM; we did not confirm that. Direct writes also leave nothing in the page cache, so a restart reads
about 60 MB for each member from the device.

## What a sync costs here

We expected an overwrite to need one write and one flush. The device saw 43,000 to 77,000 requests a second but only
600 to 1,000 cache flushes, and 460 to 530 MB/s for 125 MB/s of entries. As far as we can tell, ext4 without a journal also
writes the inode at each `fdatasync`, so a sync is three trips through the device's queue, one after another. It is the
number of syncs, more than their bytes, that fills this disk.

## Removing files stalls the log

In the same runs, removing the 36 leavers' folders at once (about 7 GB) raised the survivors' p50 to between 48 and 126 ms
for 2 to 4 s. That alone would fail a 5 s latency window. Files are now cut down 4 MiB at a time, with pauses in
proportion to how long each step took, and an agent moves a destroyed volume aside and frees it that way afterwards.

## The choice

The log stays buffered, and its syncs are spaced when the disk is crowded. [main-job-latency.md](main-job-latency.md) has the runs on whole
clusters that decided both.
