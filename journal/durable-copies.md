# A copy that nothing sets back

## The problem

The first design took a copy for an event of a second, and started it again whenever anything happened. At 200 GB a member a
shard is 11.7 GB, its copy lasts minutes, about 216 run at once, and some machine hiccups every minute. Measured at b02935d:

| Event in mid-copy | Cost | Cause |
| --- | --- | --- |
| Every pod deleted | 1.5 times the bytes of one copy; 1.19 over the main job | Unfinished tables were removed at the start |
| The source frozen for 1.6 s | 1.5 times | The order was pointed at another source |
| The third replica frozen or restarted | 2.0 times | The receiver became the stand-in, with a log that began after its files |
| 20 MB/s on one key | never ended; 26 times | A learner had a window of 512 KiB, so the primary's log overflowed again and again |
| A cap of 110 KiB/s | never ended | The source waited 10 s for each table's answer, and the sockets held more than that |
| Leavers restarted | 38 shards on one full copy, and `drained` recorded | Only members of a shard's home were caught up |
| A receiver that can create no file | 970 tries | Rows counted as progress, and no cause reached the leader |

## What is kept, and under what name

| Option | For | Against |
| --- | --- | --- |
| The source stores a snapshot under an id, and the receiver a cursor into it | The usual design | Two new stored records. The snapshot ages, so the primary must keep its log from the first attempt on. Merges double the space |
| Ship rows by rank, and resume from a rank at any source | Survives the loss of the source | 2.5 times the processor time ([file-shipping.md](file-shipping.md)), and the tree is no state of the log until it has caught up |
| **Name each file by its checksum, and have every attempt offer the source's present files** | The folder is the only record. Each attempt is of the present position. A later pass ships only what is new | Depends on the source not merging |

Only the last was built. Its "against" became a rule: a source doesn't merge the 20 oldest runs that it has offered, and after a
start it holds all of them until it has seen the map. A merge that was already running is thrown away when it ends. Newer runs merge
among themselves, so reads stay bounded.

The choice solved three rows of the table without code of their own. A receiver that became a stand-in, a log that overflowed, and
a long backlog to replay are all answered by one more pass, which is small.

A finished copy's tables are hard links to its parts. A rename would have been simpler, but then a crash before the manifest's sync, or
a copy that turns out too old to install, loses everything.

Rows from the source's memory can't be resumed. That doesn't matter at 11.7 GB, but a small cluster under a cap has nearly all its
data in memory. So the source flushes first if its rows would take over 0.1 s at the receiver's pace, or exceed 4 MiB. It waits 2 s at most
for that, and then sends rows, so a full disk can still be drained.

## Checking what was kept

After a failed `fsync`, Linux keeps clean pages that the device doesn't have. A new process therefore syncs each kept file, drops its pages, and
reads it with `O_DIRECT`. That costs a read of what was in flight, about 23 GB a survivor in the main job, and runs beside the
shipping. A durable "this was synced" record for each part would save the read at the price of another stored format. Half a table has no checksum of its own: its
hash is carried on into the rest, so damage costs that one table.

## Catching up

A learner now has a replica's window of 16 MiB, which was enough for the hot key. For a learner that is really slower than the writes, the
primary commits three entries for each four that the learner syncs. Holding commits was chosen over holding requests because it is one
line in the commit rule, and admission already bounds what waits. The first version set its limit at each tick to what was already committed,
which cost a twentieth of the writes even when the learner was gaining. A unit test found it.

Writing a test of the whole primary showed that the window didn't bind on a slow disk. A probe goes out after 200 ms without an acknowledgement,
and its answer emptied the account of what was in flight, so each probe gave the learner another 16 MiB to hold in memory. A learner's unsynced
entries now stay counted.

The bound of 2 s on a held write takes precedence over the ratio. So a learner that can't sync, in a second, what clients have outstanding at once
gets no guarantee.

## Who gives up

The receiver never does. It reports its stage, its bytes, how long it has been idle and the last fault, with the end that it came from.
The leader keeps nothing that these reports don't renew. It used to infer "stuck" from a byte counter, which took a receiver that was
catching up on the log for a dead one.

## Results

Debug build, on a busy machine:

| Case | Before | After |
| --- | --- | --- |
| 195 MiB in three shards, every pod deleted at half | 1.5 times | 0.99 of the dry run's figure |
| 207 MiB, under 65 MB/s on one key, links of 10 ms | never | 2 s, 1.00 times, longest stall 0.3 s |
| 6 MiB at 114 KiB/s | never | 56 s, 1.00 times, no failed attempt |
| The 6 leavers of 15 members restarted; shards short of a copy 20 s later | 38 on one copy | none |
| A receiver that can create no file | 970 tries | 12 tries, and the drain ends in 3 s |
| The main job in `ebb-drain-sim`: 7.2 TB, a pause a minute, every pod deleted; three seeds | | 1.004 to 1.006 times |

The simulation loses nothing that was in flight or unsynced at the deletion. On real disks that is half a second of each stream at most.
