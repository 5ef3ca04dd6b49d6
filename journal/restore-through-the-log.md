# A restore goes through the log

## Options

**Each replica builds tables, and installs them.** That writes each byte once for each replica, and is the only way to come near a plain download. It was the plan, and wasn't built.
An empty tree and an empty log are a full replica to the protocol. So a member that was away during the restore, or an old disk, would catch up from the log, count as a copy, and have no data.

**The first primary installs them at a position that no other log has**, as a salvage does, and copies fill the others. That is sound, but the coordinators would have to wait hours for a first epoch, and a lost
disk meanwhile would need `ebb recover`. It wasn't built either. It is the way to a quicker restore.

**Primaries log the rows, in large entries.** Chosen. A restore then outlasts whatever a write does, and replication has no new state. Deadlines and tokens are dated by the code that
dates clients'. Each byte goes through the log, its mirror, a flush and the merges.

Progress is a hidden row of the same entries. It counts the backup's chunks, whatever the shard's slots, so it holds through a split. When a shard is whole, every slot gets that row. Otherwise a shard that was split off later
would look unrestored, and an old operator's order would load the backup over clients' writes.

No gateway serves the cluster, and no password is given out, until every slot is whole. A gate in the shard would have cost every cluster a lookup for each epoch.

## Measured

One run each of `backup_costs.py`, with a release build of about `479bc4bf8`, on a 32-core machine with a load of 200 to 300. The store is SeaweedFS in memory, and all members share one disk.
The times include making the cluster. The download writes one copy, and a restore three.

| | MB | Members | Restore, s | Download, s | Most memory of a member, MiB |
|---|---|---|---|---|---|
| Tables | 62 | 3 | 1.8 | 0.3 | 149 |
| Tables | 625 | 3 | 8.0 | 1.7 | 195 |
| Tables | 625 | 15 | 3.8 | 2.0 | 184 |
| Log | 62 | 3 | 2.7 | 0.3 | 146 |
| Log | 621 | 3 | 17.5 | 2.2 | 208 |

That is a fifth to a half of a download's speed, where the aim was four fifths, and 35 MB of log a second into each member, where it was 100.

The window was then six entries, and a log's chunks can be tiny. It is now 2 MiB, and 32 chunks are fetched ahead. That change wasn't timed.

## Through the main job

`backup_through_a_shrink.py` shrank 90 members to 54, with every pod deleted, and restored five times in an empty installation, with 6 to 30 members. Each run had one span, and every key was as the recording clients' history allows.

| Store | Data | Writes a second | Longest lag before the shrink, s | Until the deletion | After it |
|---|---|---|---|---|---|
| A folder | 200 MB | 50,000 | 2.5 | 2.0 | 7.8 |
| SeaweedFS | 300 MB | 96,000, of 150,000 offered | 2.8 | 5.1 | 12.4 |

The machine was overloaded in both. The shrinks took only 10 and 13 s, and got hardly a cut while their primaries moved, so the five times gave four and three different cuts. The aim of 5 s holds outside such a shrink.

## Through a shrink, on an idle machine

`FULL=1` ran once at `21805669`, on 32 cores: 90 members to 54, with 2 GiB and 149,932 writes a second. No answer was wrong, and the longest stall was 1.1 s. The backup had one span, of 5.7 GiB, and lagged
1.7 s at the median and 7.9 s at most. Restores to 12, 30, 9, 20 and 6 members took 9.4, 8.3, 14.1, 11.5 and 13.6 s. Each had the recording clients' 7,557 keys right, at a cut up to 1.5 s before the time asked for.

## The dry run's time

It is 2 s, and three copies of the bytes at 70 MB/s a member or 700 a machine. The first table's runs give 96 MB/s a member for tables, 35 for log, and about 800 for one disk. By that rule its five rows would be 2.9, 10.9, 4.7, 2.9 and 10.9 s, against
the 1.8, 8.0, 3.8, 2.7 and 17.5 that they took. Timing a sample download would catch a slow bucket, but only from the machine that gives the command, which loads nothing. So it wasn't built.

## Users

A step's spec now has each user's rights and password hash. A restore takes those of the **newest** step, whatever its instant, since people restore after a break-in too, and the instant's would bring back the password that was rotated because of it.
`default` is left out: its password must be decrypted for `ebb endpoint`, with a key that another installation lacks.
