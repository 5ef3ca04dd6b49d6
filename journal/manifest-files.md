# What no peer has gets a file of its own

## The problem

Manifests, splits and removals were only in the log, among the entries. So a frame that was bad in a segment and its mirror might have meant anything, and a start guessed:
it replayed past the damage, waited for both halves of a split, worked out which epochs they shared, and searched again for fragments. That took five passes, and eight fixes had not closed it.

`three_disks.rs` found two kinds in 21 of its first 600 seeds. In 19 a recovery left out entries that were sound on some disk, and in 2 it lost keys. With the
[new frames](log-never-rewrites.md) alone, 3 of the first 60 still failed.

## Options

Only the last was built, so the others have no figures.

| Option | Verdict |
| --- | --- |
| Move those records out of the log, into two synced files | A manifest names entries, so it must be synced after them, and an install or a removal before the entries that follow it. That puts a second sync, in series, into every move and change of epoch |
| One file with all manifests, replaced at each change | A member with 16,384 shards would write megabytes for each flush |
| Flush before a split, so that the halves share no entries | The event loop would wait for the disk in every split |
| **Leave them in the log, and copy them to a synced file in the background** | Chosen. One sync still orders everything. Only what can't be undone waits for the copy |

## The design

A frame with such records goes to the segment's manifest file *abridged*, under its own number. A start replays that in place of a frame that it has lost. Two small records make that enough:

- `Follows` announces each entry that changes its log's epoch or replaces entries. All others go on in the same epoch, so a log's shape is known whichever entries are missing. Fragments
  are then simply the entries after the first one that isn't found. It replaces the whole manifest that came before each epoch.
- `Fork` says which epochs a new half shares with its parent, which `lineage.rs` used to infer.

Each frame says how far back the last such frame is. So a start knows if it has lost one in all three files, or if the power failed before the copy. It then applies only what is true whatever the
gap hid. The same goes for an earlier release's log, which is flushed at the first start.

With this, 6,000 seeds pass. They now also restart stores, and take away every manifest file to check that no wrong value is served.

## What was given up

`PastDamage`, `lineage.rs` and the search for fragments are gone. At first we also dropped going on past a split with no manifest file, and joining an unannounced epoch to a committed entry.
We took those for cases of nine damaged spots. But they are also the case of a log that is already damaged when it is upgraded. With an earlier release writing the logs, `split_past_the_damage_loses_the_tables` lost 640 of 940
keys, and `idle_shard_loses_its_fragments` 922 of 1,300. Both rules are back, inside the one replay.

Two more rules were dropped, for a split whose frame no file has: making it again if a half has logged no manifest since, and giving the new half its parent's entries if it was in an
older segment. A review put them back for the same reason, and because a full disk keeps records out of a manifest file. They take about 40 lines, and run only when something is missing.

Fragments stay in the protocol. A replica whose log is cut still has to offer what follows the cut.

## Cost

No write waits for another sync. The log's thread waits for the file after a split, and before it retires a segment. A member has one more thread.

`regressions/measures/log_cost.py` counts what one member of three sends to an ext4 of its own, with 32 shards and values of 256 B. That includes its tables, mirror and Raft log. These are single runs on a
busy machine, of a release build of `735e710f` and a debug build with both this change and the [new frames](log-never-rewrites.md), and tables' new format too. How writes share syncs differs between runs,
so only the first row is a close comparison.

| Writes in a pipeline | Bytes a write, before and after | Cache flushes a write | Log; mirror; manifest files, in KiB |
| --- | --- | --- | --- |
| 1 | 5,246 and 5,110 | 1.004 and 1.008 | 1,152; 1,019 and 1,600; 1,044; 36 |
| 15 | 1,750 and 1,545 | 0.20 and 0.12 | 7,860; 7,746 and 13,960; 7,733; 72 |
| 200 | 925 and 885 | 0.017 and 0.013 | 25,524; 26,683 and 25,196; 21,340; 108 |

A restart after the second row read 15.5 MiB before and 14.1 MiB after. We had expected half, since it skips the mirror. But frames of about 2.5 KB leave much of each block empty, and that took back most of the gain.
The mirror is the next thing to question: a block never changes once it is full, so parity across blocks has become possible.
