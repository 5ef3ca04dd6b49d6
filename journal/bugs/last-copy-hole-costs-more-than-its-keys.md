# One bit in a last copy cost more than its block's keys

Found by an independent test of the database's core, by a model.

**How it showed.** Two disks were lost and a bit flipped on the third. If it was in a table's end, every key of the shard gave `ERR`. If it was among small rows, the slots of that block took no more writes.

**Cause.** The first is [unopenable-tables-block-the-mend.md](unopenable-tables-block-the-mend.md), and is fixed with it. In the second, the block also had those slots' receipts, without which the primary can't tell
whether a write has already run.

**Fix.** The primary does by itself what [a salvage does](given-up-receipt-runs-twice.md). A request of which no other copy can have run does without a slot's list, or its own seat's cells, if one of those rows is in a hole.
The list is then marked as restarted, so a repeat that finds no receipt gets `UNCERTAIN`. Rows that had been used in this epoch would be in memory, and the fence stops a first copy from before it.

We had left this out, since a few seconds of passing errors would have marked every slot for good. The store has since learned to [tell those from damage](status-names-recover-in-passing-read-errors.md), and only a lasting hole counts.

**Cost.** The mark stays, even if the hole is mended later. In those slots a gateway's first write gets `UNCERTAIN` if a failover leaves it in doubt. No format changes.

**Tests.** `a_new_request_does_without_dedup_records_in_a_hole_and_none_that_ran_runs_again`, the script of this name, and `receipts_beyond_parity_stop_their_slots`.
