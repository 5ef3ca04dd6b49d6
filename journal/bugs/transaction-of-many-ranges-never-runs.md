# A transaction of many ranges never ran

**Found by** the model that fixed [large deletions](delete-of-large-values-never-runs.md), on trying each limit at its edge.

**How it showed.** `GETRANGE` of one byte of each of 700 values of 1 MiB failed at the end of its wait.

**Cause.** A request runs once all that it needs from disk is in memory, and it begins again past 80 MiB. Ranges and conditions asked for whole values.

**Fix.** A command asks the store for only the bytes that it needs. That is its range, one byte more than the value that it compares with, or as many as a number can have. It covers `GETRANGE`, `DELIFEQ`, `SET` with a condition or
`KEEPTTL`, the increments, `PERSIST`, and an `EXPIRE` that rewrites nothing. A request that takes over 16 parts of one value reads it whole.

**Failed first.** Keeping all the reads took the member to 2,140 MiB. Reading whole values until 32 MiB and parts from there on fell on paper: the rehearsal that starts the reads sees no sizes, so it would ask for the wrong ones.

**Cost.** Sixteen ranges of one large value read it sixteen times, and count so toward the 1 GiB. A `PERSIST` or conditional `EXPIRE` that does change a value of over 64 bytes looks it up twice.

**Left.** A transaction whose reply and rewritten values together pass 80 MiB, all from disk, can still begin again.

**Tests.** `a_command_holds_no_more_of_a_large_value_than_it_needs`, and the script `transaction_of_many_ranges_never_runs`.
