# A leaver keeps a cancelled change's limits

**Found by** the simulator, with `--limits` and seed 1799631674.

**How it showed.** A paused cluster was to shrink in one window. Its store was lost, the shrink was cancelled, and a tenth of a second later another was asked for, with another window.
The member that both chose was drained in the first one. The reply showed that window, and no volume went early.

**Cause.** `earlier_departures` dropped no record if the request found the cluster adopted, and a pause keeps it so. The cancel therefore left the member's record, and a later request only tightens one.

**Fix.** The exception had two good reasons. With the ledger lost, a member that the coordinators haven't been asked about may be a held leaver. And the plan of a cluster that stays adopted keeps everyone, whatever was asked.
Neither holds when the request ends the adoption and the coordinators show the member as active, so such a member's record now goes if the plan keeps it.

**What is left.** If the coordinators don't answer at the cancel, the record stays. That errs toward the longer hold, and the next request's reply shows it.

**Cost.** None.

**Tests.** `after_a_lost_store_a_cancel_leaves_no_limits_to_the_next_shrink`, and the seed in `a_leaver_keeps_to_the_limits_of_the_request_that_it_leaves_for`.
