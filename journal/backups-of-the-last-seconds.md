# Backups of the last seconds

## The problem

A [stamp](stamps.md) changed once a second. A backup, one more write and a stop could all fall between two changes. Putting the backup
into the same folders then left the stamp as it was, and after a reboot the overwritten value was served. With a real power cut on
ext4, that happened in 6 of 6 tries (`backup_just_before_a_power_cut_is_unnoticed.py`), whether the cluster had been quiet or not.

The hard case is `cp` or `rsync --inplace`, which write into the old inodes. All that tells the result from an earlier power cut is
the files' times.

## Options

| Option | Verdict |
|---|---|
| Compare times of change | `chown -R` after a power cut looks the same, and a container's start does that. A clock that is set back does too. Not built. |
| Name the log's inode in the stamp | Exposes `rsync` and `tar`, but not writing in place. |
| That, and an unsynced rename before each acknowledgement | Built first ([patch](../experiments/stamps/README.md), never run). A power cut undoes the rename, so writing in place still passes. Nearly every live backup would meet a vanished file. |
| A synced rename before each acknowledgement | Exact, and two to eight times as slow. |
| Look at the log's time of access | Free, but blind under `noatime`, and to tools that use `O_NOATIME`. Not built. |
| Hold a lease on the log | A frozen member would block readers for 45 s. Not built. |
| **A synced rename before an acknowledgement, only if the log was opened since the last one** | Chosen. No copy is made without opening the file, and inotify tells of that. |

The wrong guess was that a rename costs about 15 µs. `cost.c` timed 1,000 syncs of one block each way, in turns of 100. The machine's
load was about 70 on 32 cores. Each cell has the median time and the processor time, in µs.

| File system | The sync alone | With a rename | With that synced |
|---|---|---|---|
| ext4 with no journal, on a virtual disk | 207, 83 | 312, 145 | 747, 274 |
| ext4 on a loop device | 730, 91 | 837, 151 | 5,668, 270 |
| XFS on a loop device | 622, 80 | 802, 126 | 1,801, 226 |
| btrfs on a loop device | 3,012, 558 | 2,942, 768 | 5,484, 1,227 |

At 300 syncs a second on each of 90 members, the unsynced renames alone would take about 1.6 cores.

## The rule

Between a sync and the news of it, the log's thread advances and syncs the stamp if anybody has opened the log's file since, or
has it open still. So a copy lacks an acknowledged write only if a durable stamp is ahead of it. The first sync of a process or
of a file counts as read, as does every sync where the kernel grants no watch. Raft logs follow the same rule. The stamps of a home
and of a keeper's records are now always synced.

## Cost

- One `inotify_add_watch` for each sync.
- One sync of the folder for each new segment and each start, and for each sync of the log while a backup, a scrub or a proof has
  the current segment open. That wasn't timed under load.

## One instance for a whole installation

At first each log had an inotify instance. Linux grants a user 128, so on a machine with more members the rest synced their folders at every sync, and the user's other programs got none. Closing one also took 7 to 19 ms
in 6 of 20 tries, for which a member's exit waited.

| Option | Verdict |
|---|---|
| fanotify | It has the same limit. |
| dnotify | It has none, but doesn't report an open, and can't tell the log from the tables beside it. |
| A page of the log that is kept out of the cache, and that a reader brings in | Blind to direct reads and reflinks. |
| One reader of a shared instance, which tells the others | An event that it has read and not passed on is a hole, and a frozen reader stops every log. |
| **A shared instance that nobody reads** | Chosen, and the only one built. |

Each process passes its instance to those that it starts. A watch is one-shot, so the kernel removes it before the reader's `open` returns, even if the queue has overflowed. Asking for the same watch again gives
the same number only if nothing has happened.

That doesn't say whether the reader has left. So after an event the log asks for a write lease, which the kernel grants only to a file's one user, and gives it back at once. The earlier rule, that the last event was a close,
missed a reader who had come before the watch, or who outlasted a second one. The price is the few microseconds for which the lease is held, once for each segment and each reader: an `open` that doesn't wait fails then,
and a member that freezes just there holds a reader up for 45 s. A file system without leases, such as NFS, gets the slow syncs and a warning.

## What is left

Reads that go beneath the file system can't be seen: those of a snapshot, a hypervisor or a file server. Files that are read from
a snapshot and put back count as that [snapshot](stamps.md#what-no-system-can-tell), though the stamp still exposes them if they are
over 2 s old. A disk that is too full for a rename goes on with a warning, since it must take the deletions that make room, and
tries again at each sync.
