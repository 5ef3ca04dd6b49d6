# Switching off a retired host doubled redis-py's writes

Found by an independent test of the gateway's fixes, by a model. It is open.

**How it showed.** `ebb retire` had converged, and the empty hosts were switched off under a default client. About 6 of 19,000 `INCR`s counted twice. 02cd9fd had redirected the client by then, and
[the end of redirects](shared-client-splits-a-pipeline.md) caused this.

**Cause.** The client kept its map, so for it the planned switch-off was [a gateway's death](kb4-resend-after-a-gateway-dies.md).

**Attempts that failed.** A gateway whose host was retired and empty answered redis-py's commands with `MOVED`. That ended the doubling at the switch-off, but did harm with every gateway alive, and was undone.
An independent test of the change, by a model, found the first two of these.

- Before 8.2, the asyncio client closes all its connections at each fifth `MOVED`, and other tasks then resend their writes. A plain `ebb retire` doubled some in 6 of 6 runs.
- `scan_iter` failed once its node had left the map, and so did a transaction with retries turned off.
- A shared client's pipeline lost a key's order in 2 of 5 runs. Sparing the addresses whose pipelines repeat a key left 1 in 9, since a gateway sees only its own pipelines.

On paper, `ASK` would keep the map as it is, but the client follows it only to a node that it knows. That is the endpoint, on which every write would then depend.

So clients must connect anew before a retired host is switched off.

**Tests**, in `regressions/wrong/`. `retired_hosts_double_writes` and `retired_hosts_double_pipelines` are expected to fail. `retire_doubles_a_shared_asyncio_client`, `retire_breaks_scans_and_transactions`,
`retired_hosts_split_a_pipeline` and `retired_hosts_split_a_tagged_pipeline` guard against the failed attempt.
