# Deleted large values kept counting, and writes stayed refused

Found by an independent test of storage and disks, by a model.

**How it showed.** A full cluster had its 64 large values deleted along with many small keys. Nearly all the bytes still counted, and writes got `OOM` for good.

**Cause.** A flush estimated garbage by looking up a sample of its new rows. A deletion is tiny whatever it deletes, so the few that mattered were missed.
A lucky hit, for its part, was multiplied far beyond what the tables held.

**Fix.** The sample is taken from the old side, by size: 128 evenly spaced bytes of each table, which its index gives, are looked up in the new rows.
That also finds large values that small ones replace. And a shard that is short of room and has deletions is merged once the member is idle,
whatever the estimate says, which frees what earlier releases missed.

**Cost.** Each table's index is read once after a start, at its shard's first flush, and 1 KiB is kept for it. No format changed.

**Tests.** `a_few_large_values_that_go_...` and `an_idle_shard_that_is_short_of_room_...` in `crates/storage/tests/storage/space.rs`, and
`regressions/outage/deleted_large_values.py`.
