# A recovery outruns a former replica

**Found by** an independent test of the fixes of recovery, by a model.

**How it showed.** Keys that the command had said were kept from a member's older files were deleted, in 2 of 4 runs, and in all with a slow link.

**Cause.** By reading, a salvage waits only for members that the shard's record names, and the record forgets a former replica once the shard has settled.

**Fix.** It waits for every member that was up when it began.

**Cost.** Each page of a hole is asked of all members, and a silent one fails the recovery, which can be repeated.

**Test.** The script `recover_outruns_a_former_replica`.
