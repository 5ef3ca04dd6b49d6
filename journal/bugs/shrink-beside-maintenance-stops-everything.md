# A shrink beside a maintenance stopped everything

**Found by** an independent test of an on-call engineer's work, by a model.

**How it showed.** Every request failed with 6 of 8 members up.

**Cause.** Live leavers lost their weight on exclusion, which left the members that were off with half of it.

**Fix.** No member is marked while that would end the others' leases, so such a shrink waits. Staying members that [die after the exclusion](stayers-die-in-mid-shrink.md) needed another fix.

**Test.** `regressions/outage/shrink_beside_maintenance_stops_everything.py`.
