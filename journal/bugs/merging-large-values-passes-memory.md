# Merging large values passed the bound on memory

**Found by** a model's independent test of load at the limits.

**How it showed.** Comparing a shard of 150 values of 8 MiB took members to between 378 and 597 MiB.

**Cause.** A merge held the next row of every run, and a tree may have dozens. Compactions, backups and scans merge in the same way.

**Fix.** Once a merge holds 16 MiB, a further row of 256 KiB or more waits as its key alone. Its value is read again if it is the newest. Members then peaked at 199 MiB.
Merging on the indexes' keys would save that second read, but an index doesn't say whether a block has one row.

**Cost.** Such values are read twice, the second time through the block cache.

**Tests.** `a_merge_of_many_runs_holds_few_large_values_and_gives_the_newest_of_each_key`, and `regressions/outage/comparison_of_large_values_passes_memory.py`.
