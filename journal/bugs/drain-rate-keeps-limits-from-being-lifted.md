# A new drain rate kept the same request from lifting a limit

**Found by** `a_drain_whose_objective_cannot_be_met_holds_warns_and_ends`, after leavers got limits of their own. No release had it.

**How it showed.** `ebb scale db --drain-rate auto --max-p99 none` left the drain at 1 KiB/s.

**Cause.** Only a request that changes nothing but limits may loosen a leaver's, and `drainRate` didn't count as one.

**Fix.** It does, since it makes nobody leave.

**Cost.** None.

**Tests.** That one, and `a_drain_rate_counts_as_a_limit_so_one_request_lifts_both`.
