# `DBSIZE` doubles after a split and a restart (open)

**Found by** an independent test of the storage engine, by a model. 02cd9fd has it too.

**How it shows.** 1,000 keys, 3 shards split into 12, and every pod is deleted. `DBSIZE` says 1,999, and 999 once every key is deleted. No key or scan is wrong, and by the code the next flush ends it.

**Cause.** A split leaves the parent's recent entries whole. A start applies them with no regard to the shard's slots, so the memtable has the other halves' rows too, and the estimate counts them.

**No fix was tried.** A tree doesn't know its slots when it applies an entry. Telling it would change every replay for the sake of an estimate.

**Test.** `regressions/wrong/dbsize_doubles_after_a_split.py`, which is expected to fail.
