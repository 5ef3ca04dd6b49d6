# The operator lets two members rest, and takes that back, for ever

**Found by** seed 1799760294, at 8271b5b3.

**How it shows.** A cluster of five meets forced maintenances, a shrink and failed syncs, and needs `ebb recover`. Afterwards the operator asks that members 3 and 5 rest, and 60 ms later that none does, and so on for 300 s.
Each turn moves their shards' primaries, so those shards go through thousands of epochs. The leaver has no bytes left, but never counts as drained. No write is lost, and no answer is wrong.

**Cause.** Not traced. The rule that grants a rest probably reads a state which the rest itself changes, such as a shard with a proposal under way.

**Fix.** The seed passes now that [overdue maintenances no longer stop a drain](overdue-maintenances-stop-a-drain.md), which showed in the same way. We didn't check that this fix alone mends it.

**Test.** `a_drain_ends_after_a_recovery_that_finds_two_members_due_to_rest`.
