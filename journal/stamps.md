# A volume knows that it is a copy

## The problem

Only marks in memory told an old disk from a current one, and they were filed by the path of the host's folder.

- A reboot erased them. A home that was put back from a backup then served overwritten values and called itself safe.
- A path can't say whether a person meant a move, a trial or a restore. So marks were passed between paths by a graph of notes, in which a file's time chose the later one. Each fix to that
  broke a neighbour, and six scripts were still expected to fail: one served old data, and five made a sound home wait for `ebb recover`.

## Options

| Option | Verdict |
|---|---|
| An id stored in the home, with marks filed under it | A copy has the same id. It does nothing after a reboot, and a trial still makes the original wait. |
| The log's time of last change | `chown`, `chmod` and `ln` set it too, so it would stop sound clusters. |
| A file whose contents name its own inode and time of birth, replaced each second | It needs a free block, two syncs and a new inode each time. A bad sector in it must count either as an alarm or as none. |
| **An empty file whose name says the same** | Chosen. One rename advances it, it needs no block, and it has no bytes to tear. |

The first three were reasoned about, not built.

## What the name holds, and why

| Part | The case that needs it |
|---|---|
| Its inode and time of birth | `cp`, `tar`, `rsync`, reflinks and `mv` between file systems. An inode alone won't do, as ext4 hands a freed one out again. |
| Its folder's time of birth | `cp -al`, whose files are the original's own inodes |
| How far the log was synced | A log that is put back alone falls short of it. And since the name changes, a backup that is written over the folder can't land on the same inode. |

Device numbers are left out, since they change at a reboot. So is the folder's inode number, which an overlay of two file systems doesn't promise to keep. It counts only where there are no times of birth.

Three holes in the first design were found by thinking through hard links and partial copies:

- A backup made of hard links holds the stamp's inode under its old name, and would fit if it were linked back. So a stamp with a second link is replaced, and the old inode's length is changed.
- A copy made of hard links would write into its original's log and store. A copy now first takes its own bytes of each shared file, except tables.
- Files that are copied without the stamp looked like those of an earlier release, and a whole such home kept its lineage. Data in the new formats with no stamp is now a copy. So a stamp is made before its data.

## What a copy does

Copied data takes a new disk id, by the path that a disk behind its mark already took. It is no witness, but keeps its files, which are dropped only once a shard has three full copies, so `ebb recover`
can use them. A copied Raft log serves a new node, as one from `--take-over` does. Neither touches what is known of the original, which can still come back.

So safety needs no refusal. `ebb up` refuses a whole copy only to say what is wrong before anything starts, and `--from-copy` is the ordinary recovery, which gives the new lineage. A second way to start one was not
built. If the command is interrupted, the cluster waits for `ebb recover`. It recovers only clusters with no original and no volume on another machine, since any other may be current there.

The orchestrator's store has no stamp of its own, though the home has. Every start treats the store as old and reads the keepers, which also covers snapshots, so a stamp would have had no reader.

Marks stay, for snapshots, and are filed by the identity of the host's folder. The notes between paths went, with their tests: about 330 lines. One thing got weaker. A host whose whole folder is made anew
no longer has its former members' marked commits, and relies on the coordinators' record.

A copy and its original have the same keys and addresses, and each `ebb up` would have taken the other's orchestrator for its own. Either is now refused while the other runs there.

## Wrong guesses

- A copied log was expected to need nothing more than its new node. But it still counted as its member's whole log, so `status` didn't name `ebb recover` when every machine had been restored.
- Copied controllers elect no leader either. `--from-copy` hung for a minute, until it also recovered those.
- Filing marks by identity let a backup from before the upgrade serve an old value with no reboot, as it had neither stamps nor marks. Such a backup now gets the marks of the upgraded host at its path.
- A test failed with the *newer* value after `rsync -a`. The log had the same length and the same second, so `rsync` had skipped it.

## No false alarm

`original_is_taken_for_a_copy.py` cuts the power under load, changes the device number, renames the home, sets owners and times, and hard-links it. There was no alarm on ext4, ext4 without times of birth, XFS, btrfs,
or an overlay of one or two file systems, nor on tmpfs, which has no power cut or device to change. `power_cut_spoils_a_stamp.py` kills the writer at each call and cuts the power: none in 57 cuts on ext4, 54 on XFS and 64
on btrfs. Homes of `b02935d`, `02cd9fd` and `735e710f` opened with their disk ids.

A tool that renumbers inodes, such as `resize2fs` when it shrinks, should make an original look like a copy. That wasn't tried, and nor were NFS or ZFS.

## Cost

Fifteen members on one ext4 took 2,490 writes a second for 8 s, three times in turn. The machine's load was between 50 and 90 on 32 cores, so only the counts mean much.

| A member's stamp | Commits of ext4's journal | Flushes, thousands | Writes' p99, ms |
|---|---|---|---|
| Only at its start | 100, 67, 56 | 39, 38, 43 | 44, 28, 15 |
| Renamed each second | 56, 69, 64 | 38, 38, 34 | 21, 27, 54 |
| **Renamed and synced** | 179, 209, 191 | 37, 38, 30 | 33, 25, 51 |

The sync costs one commit a second for each member that writes, beside its 300 flushes, on one more thread. It stays, since without it a power cut could set a stamp back by as much as 30 s. The others are in
[experiments/stamps](../experiments/stamps/README.md). A Raft log's stamp is renamed after each sync, and synced only when the file is replaced.

A current copy costs more than it did. Moving a volume with `cp` is now like losing its disk, except that little is sent again.

## What no system can tell

**Snapshots of the last second.** A, B and C hold a shard.

1. The power fails at time t. A and B return, and C's disk is lost.
2. The disks of A and B are snapshotted at t. One more write is acknowledged, and the power fails before any other disk hears of it. A and B are rolled back, and C's disk is lost.

Every surviving byte is the same. The first history should serve, and the second must not. Only a fourth synced copy of each write would differ, and the argument then repeats with that disk.
The same holds for a snapshot of the first coordinator's disk from the cluster's creation, once every other trace is gone: it
equals a power cut during the creation.

**An original that is started after its announced copy ran elsewhere.**

1. A home is stopped and copied. The copy is thrown away, and the original is started.
2. The copy is started on another machine with `--from-copy`, takes writes, and is stopped. The original is then started.

The original's machine has the same bytes and gets the same messages in both. To refuse the second, it would have to refuse every start after a backup. So the copy's start is where the fork is announced.

**A whole backup from before stamps.** After a reboot, or on another machine, it has the same files as a home that is being upgraded, which must open. At another path it is let through as well, or trying the upgrade on a copy would stop the original.

## An independent attempt to break it

**Beaten: a backup of files is no snapshot.** This file first counted "a backup from a member's last second" among what no system can tell. That was wrong twice.

- The backup could be of any age. A quiet member's stamp keeps its name, and changed up to 250 ms after the next write. With `ebb down` just after that write, plain `rsync` left the stamp alone, and the old value was served
  in 3 tries of 4. Now the log's thread renames a stamp that has rested for 1.5 s, before it reports the sync (`backup_of_a_quiet_cluster_is_unnoticed.py`). That is one unsynced rename for the first write after a quiet time.
  A busy member pays a `try_lock` and a reading of the clock for each sync. Neither was timed.
- What is left could be told, by a synced rename before every acknowledgement. That would put a commit of the file system's journal into each of a member's 300 syncs a second, and wasn't built. A backup from the last 2 s stayed
  a known issue until [its reading was noticed](backups-of-the-last-seconds.md).

Two other fixes were reasoned about. `ebb down` could stamp each volume from its mark, but that misses a crash, and a hung disk would hang the command. A rename each second, even when idle, would keep idle disks busy, and make
every live backup meet a vanished file.

**Not beaten**, by reasoning alone: snapshots of blocks, an original whose copy ran elsewhere, and a backup from before stamps. Times of birth would expose most of the last kind, since a restored file is born after it was
last written. But so is every file of a home that was rightly moved under the old release.

| Also tried | Result |
|---|---|
| A copy of a stopped cluster | Refused again at every start after `--from-copy`, since no member had stamped its volumes anew. In an original home, copies without a pod no longer count towards the refusal. |
| `--from-copy` killed, with three controllers | Repeating it hung for a minute: the logs had new stamps, and no votes. The home's stamp, which is renewed last, now decides. |
| Copies made 0 to 500 ms into a creation | Three of five were told to destroy the cluster, and two of those then converged by themselves. The advice now depends on `ebb status`. |
| Three full btrfs disks, and a restart without marks | Renames failed with a warning. There was no false alarm, and nothing was lost. |
| A late mount at a host's folder, or behind a link at `volumes` | It converges, and nothing is lost. But with the member's watching thread held up, it wrote two files into the real volume. It now [opens files from its own folder](late-mounts.md). |
| A late mount of the whole home | The installation that began in the bare folder blocked the real one until `ebb down`. Nothing was lost. `ebb up` now stops it, once its orchestrator's log is no longer the file of that name. |
