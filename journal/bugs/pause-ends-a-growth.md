# A pause ended a growth

**Found by** an independent test of the operator, by a model.

**How it showed.** A growth was paused while its new members were nearly empty. `wait` said converged, `cancel` found
nothing running, and the claims on room were dropped.

**Cause.** New members did not count as filling during a pause, so the operator closed the operation.

**Fix.** They do, so the operation stays open with its origin and its claims.

**Cost.** None.

**Test.** `a_paused_growth_stays_open_with_its_claims_and_can_be_cancelled`.
