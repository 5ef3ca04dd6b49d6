# An open removal let a later shrink off its headroom

**Found by** a model's independent test of the operator's requests.

**How it showed.** With one leaver held, a shrink from 15 to 9 that was accepted during an outage ran to its end, though it is refused otherwise.

**Cause.** A shrink counted as begun if any member had a stage in the ledger.

**Fix.** That test is gone. The check is only made while the plan has leavers still to mark, which is what it was meant to ask.

**Cost.** None.

**Tests.** `an_open_removal_lets_no_later_shrink_off`, and `operator/open_removal_waives_a_later_shrinks_headroom`.
