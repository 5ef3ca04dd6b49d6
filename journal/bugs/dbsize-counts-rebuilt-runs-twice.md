# `DBSIZE` was too high for a replica that was rebuilt from labels

**Found by** reasoning, when [labels](../tables-that-name-their-entries.md) were built.

**How it showed.** A store had 200 keys, and a later run rewrote 50 and deleted 50. After the loss of its log it counted 250, and not 150.

**Cause.** Only a manifest says how many older values a run hides.

**Fix.** The start reads each run that it gives back, but for the oldest, and looks about 1,024 of its keys up in the runs beneath. A smaller run is counted exactly. A field in the label would have been a change of format.

**Cost.** Such a start reads those runs twice, which wasn't timed. The hidden bytes still go uncounted, so their space comes back only with an ordinary merge.

**Test.** `a_key_that_comes_back_in_several_runs_counts_once`, which failed before.
