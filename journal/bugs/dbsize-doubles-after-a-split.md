# `DBSIZE` doubled after a split and a restart

**Found by** an independent test of the storage engine, by a model. 02cd9fd has it too.

**How it showed.** 1,000 keys, 3 shards split into 12, and every pod is deleted. `DBSIZE` said 1,999, and 999 once every key was deleted. No key or scan was wrong.

**Cause.** A split leaves the parent's recent entries whole. A tree applied them with no regard to the shard's slots, so the memtable had the other halves' rows too, and the estimate
counted them. That happened at a start, when an entry was committed after the split, and when a copy caught up from a shared spill file.

**Fix.** `Tree::confine` keeps rows outside the shard's slots out of the memtables. It goes by the store's sharding, as every flush and the split itself do, so it drops only rows that
the next flush would have dropped. The log, its replay and the formats are unchanged. A start that pairs the whole entries with a state from before the split has that state's sharding,
and keeps every row.

**Cost.** A range check for each row, and one pass over the memtables at a start.

**Rejected on paper.** Counting only the shard's rows, or flushing at once, would leave the others in memory. A copy would write them to a table, and a flush would take them for
overwrites of the shard's own keys.

**What is left.** A table that an earlier copy wrote with such rows counts them until it is merged.

**Tests.** `each_key_is_counted_once_after_a_split_and_a_restart_and_in_a_copy`, `each_key_is_counted_once_if_its_entry_is_committed_after_a_split`, the count in
`rows_of_a_sibling_that_a_shared_spill_file_brings_are_never_seen`, and `regressions/wrong/dbsize_doubles_after_a_split.py`. All fail without the fix.

**Settled.** Only tables from before this fix have such rows, and a merge drops them. It stays as part of the estimate until then.

**Later.** A run whose first or last rank is outside its shard is now clipped and trimmed, as after a split (`disk/bounds.rs`). A store that has split opens each run's last table at a start to see that.
`a_table_with_rows_of_other_shards_is_trimmed_though_no_split_has_clipped_it` counted 1,000 keys for 500 without it.
