# File shipping

## The problem

A shrink moves 40% of the data while clients keep the cores and the disk busy. A shard can travel as its tables, byte for
byte, or as rows that the source merges and the receiver writes into new tables.

## Measurements

One copy at a time between two stores on tmpfs, so that only CPU counts (2d9d5a5, 876 MB of 256 B values, three runs each,
alternately, on a busy machine):

| | MB/s | CPU seconds for each GB |
| --- | --- | --- |
| Files | 554, 562, 650 | 2.0 to 2.5 |
| Rows | 236, 282, 329 | 5.2 to 6.8 |

With 90 stores under load on one disk (3d20953, set up as in `log-writes.md`, buffered log; MB/s and the writes' p99 in ms):

| | 4 copies | 8 copies | 16 copies | Bytes moved |
| --- | --- | --- | --- | --- |
| Files, two runs | 157, 184; 410, 25 | 365, 56; 556, 27 | 644, 48; 809, 40 | 4,508 to 4,599 MB |
| Rows, one run | 558, 19 | 720, 34 | 793, 116 | 4,209 MB |

We had expected files to win everywhere. When the disk is the limit they don't: rows were as fast or faster, and moved 7 to
8% fewer bytes, since the merge drops overwritten values. One likely reason is that a shard was then up to 6 small files, each synced in turn,
where rows make one. A copy's files are now synced together.

## The choice

Files, because they take a third to a half of the CPU, which the main job is short of, and because one stream is twice as
fast, which is the limit when each member has a disk of its own. Their checksums also run from the flush that wrote them to
the receiver's disk, so damage at the source is caught and reported to it.

The memtable does travel as rows. The first plan was to flush it, but that costs the source two syncs and a wait for its log,
on a member that is usually about to be destroyed. This way a copy covers the source's commit point, and a source with a
full disk can still be drained.
