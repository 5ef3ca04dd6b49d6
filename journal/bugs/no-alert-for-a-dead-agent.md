# No alert fired for a dead agent or a dead endpoint

**Found by** an independent test of the runbook, by a model.

**How it showed.** Prometheus raised nothing for either, and `status` had no warning while the cluster's URL refused
connections.

**Cause.** No rule read `ebb_host_ready`, and the orchestrator knew nothing of the endpoint's process.

**Fix.** The endpoint [reports](endpoint-errors-are-not-counted.md). After 10 s of silence `ebb_endpoint_up` is 0 and
`status` warns. The rules `EbbHostDown` and `EbbEndpointDown` are new.

**Cost.** None.

**Test.** `metrics_count_the_endpoints_requests_and_say_when_it_is_silent`, and `monitoring/alerts.test.yml`.
