# `status` named `ebb recover` while read errors came and went

**Found by** a review of the journal, by a model. It is what [an earlier fix](status-names-recover-in-long-read-errors.md) left.

**Cause.** Once a table had been suspect for 3 s, whatever its latest check failed to read counted as lost, though the check before had read it. `ebb recover` would have deleted those keys.

**Fix.** A hole counts only once every check for 3 s has found the same ranks. Until then, a table with an I/O error is reported as unreadable, so `status` points to the disk.

**Cost.** New damage in a damaged table puts a recovery off for 3 s. A table whose errors keep moving is checked again and again, and gives up no key until they settle.

**What that left.** With every third read failing on all three replicas, `status` still named the dry run in one run of three. Errors that come at a steady rate can fail the same step of every check.
The checks then agree, on no bad ranks or, by the code, on all of a table that never opens. Either passed for lasting damage.

**The second fix.** A check now asks the device directly. It reads each piece of the file, and one that fails up to eight times more. If a piece both fails and reads, the table has no hole, and counts as unreadable.
So does one that has had an I/O error and shows no bad ranks.

**Its cost.** One more reading of a suspect table in each check, and eight more of each bad piece. No key is given up in a table while its device is erratic.

**Tests.** `a_hole_counts_only_while_every_check_finds_the_same`, `errors_that_come_and_go_are_told_from_bad_sectors`, and the script of this name. That now looks at `status` 20 times, not 4, and checks the dry run too.
It no longer demands a blocker at the end, since the reads that succeed often mend the shard by then.
