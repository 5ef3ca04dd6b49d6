# `status` named `ebb recover` while read errors came and went

**Found by** a review of the journal, by a model. It is what [an earlier fix](status-names-recover-in-long-read-errors.md) left.

**Cause.** Once a table had been suspect for 3 s, whatever its latest check failed to read counted as lost, though the check before had read it. `ebb recover` would have deleted those keys.

**Fix.** A hole counts only once every check for 3 s has found the same ranks. Until then, a table with an I/O error is reported as unreadable, so `status` points to the disk.

**Cost.** New damage in a damaged table puts a recovery off for 3 s. A table whose errors keep moving is checked again and again, and gives up no key until they settle.

**Still open.** With every third read failing on all three replicas, one `status` of four still named the dry run. The likely cause, which was not traced, is that
checks which steadily find no bad ranks also count as lasting damage.

**Tests.** `a_hole_counts_only_while_every_check_finds_the_same`, and the script of this name, which is expected to fail.
