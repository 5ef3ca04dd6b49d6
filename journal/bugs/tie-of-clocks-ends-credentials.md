# One clock and a late keeper ended credentials

**Found by** a model's independent test of the clock by which credentials end.

**How it showed.** A control machine that was also a keeper booted two days ahead, and a third keeper came 10 s late. A token and an old password of 24 h both ended.

**Cause.** The two keepers that had been heard disagreed, so the orchestrator's clock decided, and that was one of the two.

**Fix.** In [such a tie](../credentials-and-clocks.md#ties) nothing ends, and only credentials that have an end are refused.

**Cost.** With one wrong keeper and one absent, a restarted orchestrator refuses tokens that have a lifetime, even if its own clock is right.

**Tests.** `one_clock_and_a_late_keeper_end_credentials` and `a_tie_among_the_keepers_clocks_ends_no_credential_and_stops_no_lasting_token`.
