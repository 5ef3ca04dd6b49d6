# A link that had healed was still taken for cut

**Found by** an independent test of the fixes, by a model. It came with [the verdict on cut links](cut-between-two-zones-stops-writes.md), so 0.4.0 doesn't have it.

**How it showed.** One end restarted during a cut. A minute after the heal, `status` still said that the link carried nothing, and the third member led all 32 shards.

**Cause.** Any report of a stall starts the verdict, and only a round trip ends it. A primary pinged the peer that it had waited for, but a candidate didn't. Neither end led afterwards, so nothing crossed the link.

**Fix.** The one place that reports a stall also starts the pings, and they go on for 5 s after the first answer. A member stops pinging a peer that is down, so the verdict also ends with either end's session.

**Test.** `healed_link_stays_cut`, and `a_candidate_that_reported_a_silent_replica_reports_round_trips_once_the_link_heals` in `replication`.
