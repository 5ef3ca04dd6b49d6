# A failover among controllers lifted the hold on an old store

**Found by** an independent test of the fixes to the operator, by a model.

**How it showed.** A cancel was saved in three zones, whose agents then stopped, and the store went back. Removals were
held until the leading controller changed, and then the leavers were destroyed. No write was lost.

**Cause.** Only the first leader's memory said which hosts had yet to show their labels, and a later leader took the
store for current. It was never released.

**Fix.** Hosts that have not joined since the store was in doubt are marked in the store. `status` goes by the same
mark, so it no longer names such a wait after a plain failover.

**Cost.** A host gains an optional JSON field.

**Test.** `a_failover_keeps_the_doubts_that_the_last_leader_had_and_adds_none`, and the script of this name.
