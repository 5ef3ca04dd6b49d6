# A leaver that a cancel named as staying was destroyed

**Found by** an independent test of the operator, by a model.

**How it showed.** A cancel came while the first proof ran. It listed the leavers as staying, and they were destroyed
and replaced.

**Cause.** The first proof also retired the member at the coordinators, which is final, before the ledger said
`verified`.

**Fix.** The first proof retires nobody. The record `verified` is the point of no return, and the store orders it with
the cancel. The second proof retires the member, whose pod runs until then.

**Cost.** The coordinators take a new request, `Prove`. The Raft log's format is unchanged.

**Test.** `a_leaver_that_is_proved_but_not_yet_verified_stays_after_a_cancel`.
