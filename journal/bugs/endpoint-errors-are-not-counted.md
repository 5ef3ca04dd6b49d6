# The endpoint's errors were not counted

**Found by** an independent test of the runbook, by a model.

**How it showed.** A client of the endpoint got 200 `OOM` errors, and `ebb_gateway_errors_total` didn't move.

**Cause.** Gateways' figures came by way of the members on their hosts. The endpoint has none, and nor has a host whose
members are gone or down.

**Fix.** Every gateway and endpoint reports its own figures to the orchestrator.

**Cost.** One small request from each every 2 s. The figures are that old at most.

**Test.** `metrics_count_the_endpoints_requests_and_say_when_it_is_silent`.
