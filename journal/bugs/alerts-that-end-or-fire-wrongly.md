# One alert ended with its operator, and another fired in every restore

**Found by** a model's independent test of the alerts in Prometheus.

**How they showed.** A backup's folder was out of reach. When the operator moved, the lag fell to zero and the page ended. And a restore of over two minutes fired `EbbGatewayDown` for every host.

**Causes.** A new operator learns the last snapshot's time from the backup, which it couldn't read. No gateway serves a cluster that is being restored, which its members reported as silence.

**Fixes.** The orchestrator lets the last lag grow until the new operator has read the backup. It forgets that if it restarts too. `ebb_gateway_up` is absent during a restore.

**Tests.** `a_lag_outlasts_its_operator_until_the_next_has_read_the_backup`, `operators_move_ends_the_page_for_a_stale_backup` and `restore_raises_an_alert_for_every_gateway`.
