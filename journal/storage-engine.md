# Storage engine

## The problem

A member holds 30 to 60 shards, each of which must move as a unit. It may hold 333 GB, so nothing in memory may
grow with the keys. And 90 members may share one disk, where a sync costs milliseconds, so the number of syncs
matters as much as the bytes.

## A whole library tree for each shard, or only its tables

The plan was one `lsm_tree::Tree` for each shard. Reading its source showed that each tree keeps its own
manifest in files, and replaces them at every flush and compaction. `experiments/storage/library_tree.rs` counts
the cost (3d20953, 32-core VM, idle ext4 disk, 64 shards, 1 MB for each flush):

| | Syncs | Time |
| --- | --- | --- |
| Create a tree | 7 | 1.9 ms |
| Flush a tree (after creating it) | 7 | 8.3 ms |
| Write one table with the library's table writer | 2 | 3.7 ms |

We use the library's tables, block cache and Bloom filters, and keep the manifests in our own log. Besides the
syncs, that gave three things:

- One order for everything. A table is named by a record that follows its entries, so "files never get ahead of
  the log" needs no code. Install and discard are one record each.
- A shard needs no file until its first flush, and a copy needs no flush at its source.
- Tables open lazily, through a bounded cache. A library tree opens all its tables at start-up.

The price is a merge policy of our own (about 100 lines), and a dependency on a layer that the library makes public
but doesn't promise to keep, hence the exact version.

## Memory and replay

Recent entries stay in memory until their shard is flushed, so the log is read only at start-up and needs no index.
What must stay longer (a stand-in's log, or one held for an absent replica) is written as a table ranked by index,
which needs no new format and is scrubbed like the rest.

Under an even load every shard has entries in the oldest segment, so "flush what pins the oldest segment" would
flush all shards of all members at once. Each shard instead has a random age limit, between half the window and all of it.

The first memtable was a B-tree, and entries were kept decoded. In a profile of a bulk load, the B-tree, allocation and
dropping entries were about 24 of the writing thread's 55 points. Entries now stay encoded in an arena, and the
memtable is a hash table that is sorted only for a flush or a scan.

## Merges

Runs are tiered, since keys are hashed and every run overlaps every other. The first rule merged a whole shard
when its newer runs reached 50 to 80% of the oldest. That treats new keys as garbage: after loading a 90-member
cluster, the disk was taking about 500 MB/s with only 125 MB/s of client data, and part of that was such merges.
Now each flush looks up about 64 of its keys in the older runs, and the sum of those estimates decides. With the
threshold at 50 to 80% of the live data, disk use peaked at 1.95 times that data, so it is now 40 to 70%. Large
rows are sampled more often, or one hot 8 MiB value among small ones would count as 64 or as none.

## Bugs found

| Found by | Cause |
| --- | --- |
| Reading the table format's trailer code | It allocates by a count before it checks the count's checksum, so one flipped bit could ask for tens of GB at every start. The manifest now has a checksum of each table's last KiB, checked first |
| The comparison with `MemoryStore`, seed 30 | A closed store's remover thread deleted a segment while the next store in the same process was reading the log. Closing now waits for it |
| `no_shard_pins_old_segments`, on a loaded machine | Manifests and checkpoints filled segments without ageing anything, so the log grew past its window. Manifests now count as entries do, and a checkpoint doesn't count toward its segment's size |

Two more came from other checks. A 10 GB store ran out of a 320 MiB memory cap, in a benchmark that then restarted it inside one
process: sampling for garbage had filled the block cache from the flush threads. Sampling now goes past the cache, the benchmark restarts in a
new process, and the same run peaks at 235 MiB. And a review found that a proof checked only the newest segment.

After those, 2,000 seeds of 1,000 random calls and restarts each agreed with `MemoryStore` (5e98d11), and a
million cases of each property test on records and frames passed.

One wrong guess: that every byte of a table is checked by some read. The byte that gives the table's version never is.
The scrub and every copy check whole files, so they catch it.

## Limits that were accepted

- A removal reads every replica of its shards once. Many tables slow checkpoints and proofs, and thousands of replicas on one member slow drains and writes.
- Tables of earlier releases have no parity until they are rewritten in the background, which needs room.
- A table whose index, filter or end is lost is written again from its rows. Until there is room for that, its keys may get an error, and `ebb recover` gives none up.
- A member has at most 16 disk reads in flight. Its event loop waits for the disk only in `ebb recover`, and after many missed splits.
- After a mass deletion, a member takes over twice its live data until it has merged. Large merges run one at a time, which limits the lasting rate of overwrites.
- A mend must fill every hole of its shard, and giving keys up needs room for a second tree.
- If a block that no replica can read has a slot's receipts, writes to that slot get `UNCERTAIN`. Once `ebb recover` has given the block up, the receipts start again,
  so a request in doubt there gets `UNCERTAIN`. From then on, so does a gateway's first write to that slot if a failover leaves it in doubt.
- At a start, blocks of the log that stay unreadable for 5 s [count as damage](bugs/wide-bad-stretch-costs-the-whole-copy.md). If no block of a segment reads, the member doesn't start.
- If every replica has lost a frame, `ebb recover` goes as far as the first entry that no replica has. A split or change of epoch that no manifest file has [no longer stops it](bugs/lost-split-frame-costs-keys.md), apart from the two cases that are left there.
- A power cut can take about the last 30 s from a mirror. A segment begun with under 128 MiB free has none, and a full disk keeps records out of a manifest file.
