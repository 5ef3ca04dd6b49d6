# A hold looked like a stuck removal, and took no time

Found by a model's independent test of Ebb's reports. `EbbRemovalStuck` fired for any hold or closed window of over 15 minutes, and the time left of a cluster or a rollout left the hold out.

`ebb_removal_idle_seconds` now reads 0 during those waits, and the alert counts its 15 minutes from their end. The time left includes the hold. The simulator also found that `status` didn't name
the pause of a growth that had only copies left, and it now does.

Tests: `monitoring/alerts.test.yml`, `a_hold_goes_on_from_where_it_was_after_a_restart_or_a_lost_store` and `a_paused_growth_says_that_it_is_paused`.
