# Switching off a retired host doubled redis-py's writes

Found by an independent test of the gateway's fixes, by a model. [The hand-over](../hand-over.md) has since fixed it. What follows is from before that.

**How it showed.** `ebb retire` had converged, and the empty hosts were switched off under a default client. About 6 of 19,000 `INCR`s counted twice. 02cd9fd had redirected the client by then, and
[the end of redirects](shared-client-splits-a-pipeline.md) caused this.

**Cause.** The client kept its map, so for it the planned switch-off was [a gateway's death](resend-after-a-gateway-dies.md).

**Attempts that failed.** A gateway whose host was retired and empty answered redis-py's commands with `MOVED`. That ended the doubling at the switch-off, but did harm with every gateway alive, and was undone.
An independent test of the change, by a model, found the first two of these.

- Before 8.2, the asyncio client closes all its connections at each fifth `MOVED`, and other tasks then resend their writes. A plain `ebb retire` doubled some in 6 of 6 runs.
- `scan_iter` failed once its node had left the map, and so did a transaction with retries turned off.
- A shared client's pipeline lost a key's order in 2 of 5 runs. Sparing the addresses whose pipelines repeat a key left 1 in 9, since a gateway sees only its own pipelines.

On paper, `ASK` would keep the map as it is, but the client follows it only to a node that it knows. That is the endpoint, on which every write would then depend.

**Why the operator can't fix it.** Only a redirect or a broken connection makes redis-py leave a gateway, and while it stays, the switch-off can fall between a write and its reply.

| Option | Verdict |
| --- | --- |
| `ebb wait` waits until the gateway has no clients | A default client never leaves, so no retirement would end. `converged` is also defined by members and shards alone |
| The retired gateway answers what it has run, and then closes | That is safe for a lone command. But redis-py resends a whole pipeline, whose end a gateway can't see, and the asyncio client closes its other connections too. It would double writes with every host still on |
| The retired gateway stops serving, and stays open | Its clients get errors for good, or time out and resend |
| Ebb refuses to stop the host | Ebb doesn't switch hosts off, and gets no notice of it |

So clients must connect anew before a retired host is switched off. No command says that a host may go. The runbook did, once its volumes had left, and now asks for the clients to be checked first.

**Tests**, in `regressions/wrong/`. `retired_hosts_double_writes` and `retired_hosts_double_pipelines` show it. `retire_doubles_a_shared_asyncio_client`, `retire_breaks_scans_and_transactions`,
`retired_hosts_split_a_pipeline` and `retired_hosts_split_a_tagged_pipeline` guard against the failed attempt.
