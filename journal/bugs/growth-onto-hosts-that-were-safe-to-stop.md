# A growth put members on hosts that had been called safe to stop

**Found by** a model's independent test of the operator's tools.

**How it showed.** Three empty hosts were in maintenance, a growth filled them, and switching them off stopped the cluster.

**Cause.** Only a retirement's new members waited for a maintenance to end.

**Fix.** Any new member on a host in maintenance waits, if those hosts would then have three zones' members or half of the weight. Replacements of lost members don't wait.

**Cost.** Such a growth, the autoscaler's too, waits for the maintenance, and `status` says so.

**Tests.** `a_growth_waits_if_it_would_need_hosts_that_may_be_switched_off`, and `outage/growth_moves_data_to_hosts_that_were_safe_to_stop`.
