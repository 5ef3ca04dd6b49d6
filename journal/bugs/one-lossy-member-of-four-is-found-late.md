# One lossy member of four was found ten times later

**Found by** a model's independent test of [the fix for two lossy members](two-lossy-members-are-never-sidelined.md). No release had it.

**How it showed.** With 0.2% of its packets lost, a member was sidelined after 45 to 70 s, where it had been 5 to 7.

**Cause.** The test of chance allowed for how few the other links are, for every suspect. Among four members only two links count as others, which doubled the bar.

**Fix.** That allowance is only for a member that doesn't stand out from the median one too, which is the case that the earlier fix added. The member was then sidelined after 6 s.
In the model, one that stalls in a fiftieth of its heartbeats is found in 10 to 29 s, and without the fix not in 200.

**Tests.** `one_member_of_four_that_seldom_stalls_is_soon_sidelined`, and `one_lossy_member_of_four_is_found_late`.
