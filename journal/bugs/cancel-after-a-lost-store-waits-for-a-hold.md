# After a lost store, a cancel waits for a hold (open)

**Found by** a model's independent test of holds. 0.6.0 has it too.

**How it shows.** The spec has a hold of an hour. A host is retired, the store is lost, and the change is cancelled. The added member then waits out that hour, and in one random round an original left in its place. No data is lost, and `ebb scale --hold 0s` ends the wait.

**Cause,** by the code. Only the operator's state in the store says which member was the first that a change added.

**The fix to try.** Save that member's id with the request, which keepers hold. Nothing was built.

**Test.** `cancel_after_a_lost_store_waits_for_a_hold`, which is expected to fail.
