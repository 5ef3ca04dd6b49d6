# A leaver keeps a cancelled change's limits (open)

**Found by** the simulator, with `--limits` and seed 1799631674.

**How it shows.** A paused cluster was to shrink in one window. Its store was lost, the shrink was cancelled, and a tenth of a second later another was asked for, with another window.
The member that both chose was drained in the first one. The reply showed that window, and no volume went early.

**Cause,** by reading. `earlier_departures` drops no record while the cluster counts as adopted, so the cancel left the member's, and a later request only tightens a record.

**A second seed,** 1799631627, isn't traced. `ebb scale` with the present size, `--retire auto` and `--hold 0s` ended a hold. That is right if it retired no host, and the check takes it for a change either way.

**Fix.** None has been tried yet.

**Test.** `a_leaver_keeps_to_the_limits_of_the_request_that_it_leaves_for`, which is expected to fail.
