# The simulator demanded a twin that a salvage had given up

**Found by** the simulator (seed 930005256 of 91919c92), run by a model. The check was wrong, and Ebb was right.

**How it showed.** After `ebb recover`, `k3` had its last value, and its twin in the same slot was absent.

**Cause.** The simulator damages whole slots, so that a key and its twin are lost together, and every read demanded that they agree. But a replica mends its holes page by page.
db-3 had mended up to `k3` and no further when the last sound copy of the rest was damaged. So `k3` was readable, and its twin was readable nowhere.
`ebb recover` listed that slot and deleted only the unreadable keys, as the runbook says.

**Fix.** One row of a pair may be absent if the disks themselves show that it alone was unreadable, the command announced its rank, and the other row hasn't been written since. No fault or workload changed.

**Tests.** `a_salvage_keeps_a_readable_key_whose_twin_is_given_up` has the seed. `only_the_row_that_was_given_up_may_be_absent_and_only_until_the_next_write` has the limits of the exception.
