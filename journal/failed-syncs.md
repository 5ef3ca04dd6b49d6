# Failed syncs

## Problem

Ebb always stopped a process whose sync failed, and we took that to be enough. It isn't, because the next process
reads the same page cache. Linux marks the pages of a failed sync clean, serves them, and reports success for the next sync
without writing them.

On a real ext4 whose loop device refused writes for a moment, three members each failed a sync, restarted and failed
another. They then acknowledged 100 writes, and after an orderly reboot none was left. One failed sync did the same to
all three coordinators' logs.

The member's log did know of this: a start wrote its last frame again. But it did so in the same sync as its own first
frame. When that sync failed too, there were two unstored frames, and the third start wrote only the second. The
coordinator's start only synced again.

## What makes such bytes durable

We wrote 32 KiB on ext4 (Linux 7.3), failed its sync, healed the device, reopened the file, and counted the bytes
after a remount. All 32,768 read back from the cache in every case.

| Then | Into new blocks | Over old blocks |
| --- | --- | --- |
| Sync again | 0 | 0 |
| Write the same bytes again, and sync | 32,768 | 32,768 |
| Drop the cached pages, write again, and sync | 32,768 | 32,768 |

We had guessed that a plain rewrite into new blocks would fail, because the cached pages could remember an extent as
written when its conversion never happened. This kernel didn't show that. Ebb still drops the pages first, since it is one
call and leaves no state of the failed sync behind.

## Options for the logs

| Option | Against |
| --- | --- |
| Rewrite the whole newest segment | Up to 8 MiB for each member, just when every pod restarts |
| Copy the last frame to a new file | Two commits of the file system's journal, which is what a crowded disk is slowest at. Repeated failures would also leave a run of empty segments, which reads as damage |
| Read with the cache dropped, and accept what the device has | Dropping is only advice to the kernel, and an acknowledged write would rest on it |
| Rewrite from the mark onward, in the same sync as the first new frame | With no mark there is no bound. A power cut in that sync also leaves a sound frame after a gap, which reads as damage |
| **Rewrite the last frame in a sync of its own, unless the mark names it** | One more sync, for a process that was killed in mid-sync or whose host rebooted |

The last keeps one invariant true across starts: a frame is written only after the one before it is durable. So only
the last frame is ever in question, however many syncs have failed. The mark is set after a successful sync, so it is proof.

## Every file that is read back

| File | Rule |
| --- | --- |
| A member's log | The last frame is rewritten and synced, unless the mark names it |
| A segment with no frame | It is removed and made again, since the folder's sync may have failed. A frame is written only after that sync, so it proves the name |
| Tables and spill files, copies included | They count only when a log record names them, which follows their sync and the folder's. A failure abandons the file, and its random name is never used again. A start removes files that no record names |
| `identity` | It is written again at every start until a log exists beside it |
| Marks | They are in memory, and are never synced. A missing one only costs time |
| A coordinator's log | The records after the mark's are rewritten in place. With no such record (a reboot, a kill just after a compaction), or with a torn or damaged file, the first write replaces the file, and no promise is sent before it is durable |
| The coordinator's folder | Its parent is synced whenever the log is still missing |
| The orchestrator's store | Opening syncs it and drops its cached pages, so redb recovers from what the device holds. Its pages are written past the cache anyway, and a commit follows before any answer. Rewriting it all would need space for its holes, on a disk that may be full |
| Files replaced whole: credentials, addresses, the host's settings, volumes' labels | The draft is truncated, written and synced before its rename, so a file under its real name has durable contents. A failed sync of the folder is returned as an error |
| Directory files, pods' records and launch files, the endpoint's file, logs, pids | They are never synced, and are rebuilt from the orchestrator or ignored when missing |

Ebb makes a name again where it can. It can't do that for a folder that has contents, and only syncs its parent again.
That relies on the file system to stop taking writes when its own journal fails, as ext4 and XFS do.

## Checks

The storage tests' device now forgets the blocks and names that a failed sync covered, until they are written again. The
simulator's disks do the same for both logs, and lose them at the host's next power cut. The guards `RewriteMemberLog` and
`RewriteCoordinatorLog` switch the rules off. On the real ext4, 100 of 100 writes now survive, and no coordinator finds damage.

## Short writes

`lsm-tree` feeds a whole buffer to its file checksum and then writes it, so after a short `write` the rest is hashed twice. The
table was sound, but the next copy or scrub dropped the replica. Ebb now hashes the finished file from the cache. That is one more
pass over each new table, and needs no patched library.

### Hashing the file hid damage

A checksum taken from the finished file also covers whatever went wrong while the file was written. Reads still refused such a block,
but the scrub and copies passed the table for ever, so a copy would have spread the damage. It showed as the scrub's long fault timing
out on a busy machine. Our first guess was a slow scrub, but three tables of 5 MiB take it four ticks. The test flips a bit as soon as
a table exists, and under load that is often before the table is finished.

We flipped a bit in the first table of each of ten members, at a load of about 45, and waited 120 s:

| The table was | Before | After |
|---|---|---|
| finished | 3 of 3 found by the scrub, in 18 to 47 s | 3 of 3, in 21 to 39 s |
| still being written | 0 of 7 found | 7 of 7 found within about a second |

Ebb now compares the file's hash with the writer's. They differ only after a short write or damage, and then every block is checked
by its own checksum. A damaged table is dropped and written again a second later, while its rows are still in the log or in the
merge's inputs, so no replica is lost. A sound table costs nothing more than before. Writing again after every difference would be
simpler, but would never end on a file system that always writes short.
