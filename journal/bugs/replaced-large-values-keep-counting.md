# Large values that were replaced by small ones kept counting

**Found by** the project's own test `deleted_data_stops_counting_while_small_writes_go_on`, which failed in one run of about fifty.

**How it showed.** Under a trickle of writes, a shard went on counting, and keeping on disk, large values that had been replaced.

**Cause.** Only a flush finds garbage, and the guess of whether one was worth it took every row to be of the average size. Among many small
rows, a few large ones were then never worth a flush. The test got there when a merge came in the middle of its replacements.

**Fix.** The guess uses the sample by size that the flush itself uses. A table that has no sample yet may be hidden whole.

**Cost.** One more small flush after each large merge, for a shard that takes a trickle of writes.

**Test.** `a_few_large_values_among_many_small_ones_stop_counting_once_they_are_replaced`, which failed each time without the fix.
