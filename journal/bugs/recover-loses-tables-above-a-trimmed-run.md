# `ebb recover` lost the tables above a trimmed run

Found by a model's independent test of the core. A shard's first flushes had only keys of its lower half. It split, and every replica then lost its log. The upper half started again empty, and 64 of 192 keys were gone, though all were in sound tables.

[Labels](../tables-that-name-their-entries.md) join runs where one begins at the entry at which the other ends. A run with none of a shard's rows is dropped, by a split, a trim, or a compaction that leaves only deletions. The run above it then began at an entry where nothing ended.
A trim that found none of the shard's rows in one table of a run left a gap in the ranks in the same way.

| Option | Verdict |
|---|---|
| Step over a gap | It looks the same as a lost table |
| Keep an empty table with a label | No release can open a table with no rows, and a rollback must |
| Keep the run until it can be compacted with the next | A full disk would free its deletions later, and read them twice |
| Check all labels at each start and after each copy | It would mend the gaps that 0.6.0 left too, at a read of every table's last page |
| **Clip the run above the gap, and let its trim write the labels that are wrong** | Kept. A clip is in the manifest, so it outlasts a restart, and a copy waits for it |

Trims and compactions now take their first entry from the run under them, and not from their own inputs. A run that loses its base during a compaction or a flush is clipped when that ends.

The cost is one more writing of the run above the gap, which a copy of that shard waits for. That is left out if the run would take over half of the free space. Such a gap, and one that 0.6.0 left, lasts until a compaction includes the run above it.

Tests: `recover_loses_tables_above_a_trimmed_run`, `a_half_comes_back_though_some_run_had_none_of_its_rows`, and `a_half_comes_back_though_a_shared_table_had_none_of_its_rows`.
