# An old rollback failed the wait for a later retirement

**Found by** an independent test of the operator, by a model.

**How it showed.** A bad config was rolled back. A later `ebb retire` worked, but `ebb wait` exited 1 with the old reason.

**Cause.** Only requests about the spec cleared the record of a rollback.

**Fix.** Every request that begins an operation clears it.

**Cost.** None.

**Test.** `a_retirement_is_not_blamed_for_an_earlier_rollback`.
