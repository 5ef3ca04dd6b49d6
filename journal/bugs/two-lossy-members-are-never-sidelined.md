# Open: two lossy members of five aren't sidelined

**Found by** an independent test of fixes, by a model.

**How it showed.** With 3% of their packets lost, writes fell from 355 a second to about 30 for a minute, and `status` said nothing.

**Cause.** By reading, a member must have 2.5 times the median member's trouble. Half of each sound member's links go to those two, so the ratio is about 2.

**Fix.** None has been tried.

**Cost.** None.

**Tests.** `outage/two_lossy_members_are_never_sidelined`, which is expected to fail.
