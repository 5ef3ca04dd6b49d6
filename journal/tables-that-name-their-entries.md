# Tables that name their entries

## The problem

Only a manifest said which entries a table covers. If the log, its mirror and the manifest file had all lost it, a start set the table aside, and `ebb recover` [left its writes out](bugs/lost-split-frame-costs-keys.md).
It couldn't simply be used, since a discarded copy leaves the same file as the last flush.

## Options

| Option | Verdict |
| --- | --- |
| A fourth copy of the manifest in each table | Rejected on paper: it names other tables by number, and a copy to another member gives them new numbers |
| A longer footer | Rejected on paper: the parity's layout follows from the file's length, so every reader and tool would need two layouts |
| Offer such tables only to `ebb recover`, as fragments are | Rejected on paper: it needs a second kind of source in surveys, copies and salvages |
| **A label in the zeros before the footer. A start that finds damage chains the labels into an ordinary replica** | Kept. The layout and the reading of rows are as they were, and parity covers the label |

## How it works

A label has the shard, the sharding, the table's range of ranks, the shard's clock, and the entries after and through which it has rows, each with its chained checksum. A spill file's has its log's shape.
Nothing new is kept in memory or in manifests. A merge, a trim and a copy read their inputs' labels, and write none if those have none. A merge of all runs needs only the newest's.

Tables with equal bounds make a run if their ranges lie end to end over the shard. Runs make a chain where they meet exactly, from the empty log or from the tree that the manifests still give.
The longest chain replaces the tree if it reaches past the log, or if the replica has no whole tree and its log can go on from there. The disk has a new id by then, so it is no witness, and `ebb recover` ranks it like any copy.

- A flush of no rows leaves no table, so the next run begins at the entry that the newest *table* names.
- A table may be the only sign of a split, and the start then splits the manifests as it does past any gap.
- A salvage lacks the keys that were given up, so its tables get no label.
- A replica that no manifest mentions is added only if manifests may be lost. Otherwise a discard would be undone by any damage.

## Cost

A label takes about a hundred bytes, or a few hundred with deadlines, which usually fit in the padding. A flush or a merge reads one or two pages more. Neither was timed.

A table's checksum is lost with its manifest, and can't be in its label. So a start reads each table that it takes, whole. A member that has lost its entire log reads all its data before it registers, where it used to start empty at once.
That takes minutes at 300 GB, by reasoning, and the member counts as down meanwhile.

## A mistake

Without the checksum, a body first counted as sound if its parity agreed. The tests' way of spoiling a table flips the same bit in a page and in its parity, and passed. A repaired table's blocks are now checked too.

## What is left

These tables are still set aside, and `ebb export --from` reads them:

- Those written before the finalize, until a merge replaces them.
- One that is damaged beyond its parity, and the runs above it.
- A run that lacks a range, because a trim found none of the shard's rows in one of its tables, or that lies on a merge which left no row. A manifest that names either makes up for it. 0.6.1 [writes such labels again](bugs/recover-loses-tables-above-a-trimmed-run.md).

Those from before the finalize say nothing of their entries, so a discarded copy's can't be told from the last flush's. Nothing was built for them.

### An attempt at the runs above a damaged table

[The patch](../experiments/attempts/chain-through-a-damaged-table.patch) keeps a damaged table in its chain if its label and end can be read, with a checksum that never fits. The replica then has a hole like any other.
In the store's test it got back all 200 keys of the run above, where none came back before, and the replica vouched for nothing. It wasn't kept, for two reasons that were reasoned and not run:

- A merge's output that a power cut tore looks the same. It would replace its sound inputs, since a chain of fewer runs wins.
- The longer chain replaces the sound, shorter one. If other members' fragments lead on from that, `ebb recover` now gets every key, and would then have a hole.

A start can't know which is better, so it would have to offer both trees, and a survey has room for one. `a_run_above_a_damaged_table_comes_back` is expected to fail.

### The count of keys

Labels don't say how many older rows a run hides, so `DBSIZE` [was too high](bugs/dbsize-counts-rebuilt-runs-twice.md) for such a replica until it was merged.

## Tests

`crates/storage/tests/storage/labels.rs`, and the script `recover_leaves_out_tables_without_manifests`. `three_disks.rs` now asks for every flushed entry also where all manifest files are gone.
That held on 2,000 seeds in which every damaged run lost them. Without labels, seed 983 fails.
