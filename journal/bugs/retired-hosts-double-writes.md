# Switching off a retired host doubled redis-py's writes

Found by an independent test of the gateway's fixes, by a model. It is open in part.

**How it showed.** `ebb retire` had converged, and the empty hosts were switched off under a default client. About 6 of 19,000 `INCR`s counted twice. 02cd9fd had redirected the client by then, and
[the end of redirects](shared-client-splits-a-pipeline.md) caused this.

**Cause.** The client kept its map, so for it the planned switch-off was [a gateway's death](kb4-resend-after-a-gateway-dies.md).

**Fix.** A gateway whose host is retired and empty runs none of redis-py's commands on keys, so a resend finds nothing to repeat. It redirects pipelines and transactions too, and a connection that got one redirect gets
them until it has been silent for 9 s. A redirect names a quiet port, so the map gains no second scanner (`departure.rs`).

**Attempts that failed.** Redirecting every address brought back the reordering on a shared client, in 2 of 5 runs. So a gateway leaves alone any address from which it has had a pipeline that writes and names a key twice.
On paper, `ASK` would keep the map as it is, but the client follows it only to a node that it knows. That is the endpoint, on which every write would then depend.

**What is left.** No server can see a pipeline while it is being split, so the two halves of this can't both be closed.

- An address that is left alone still doubles writes at the switch-off, unless its clients connect anew. So do the other libraries, as they did in 02cd9fd.
- A gateway knows only its own pipelines. If a shared client sends those with a repeated key only to other nodes, as with one hash tag, a redirect here can still reorder one: once in 9 retirements, for a client that did
  little else. 02cd9fd redirected at every move. Sharing the addresses among gateways would close most of this.

**Cost.** One pipeline of each thread goes a command at a time. A gateway hashes the keys of redis-py's requests. `served.json` has one more optional field.

**Tests.** `an_empty_retired_host_runs_nothing_...` in `crates/cli/tests/clients/redis_py.rs`, and in `regressions/wrong/` the scripts `retired_hosts_double_writes`, `retired_hosts_double_pipelines`, which also holds with
redis-py 5.2.1 and 7.4.1, and `retired_hosts_split_a_pipeline`. `retired_hosts_double_ordered_pipelines` and `retired_hosts_split_a_tagged_pipeline` are expected to fail.
