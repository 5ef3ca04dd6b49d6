# A request that its client had given up on ran later

Found by an independent test of clients and gateways, by a model.

**How it showed.** One cluster's outage filled a gateway's buffers. Another cluster's redis-py timed out, resent its write, and wrote the key again. The first copy ran seconds
later, and overwrote that acknowledged write.

**Cause.** Over its budget the gateway read nobody's large requests, and a request's patience began only once it was read. It then ran what it found in closed connections.

**Fix.** Nothing more starts for a connection that was reset, that ended after a wait, or that a library with a timeout ended. Patience counts from when the client was first left unread,
and such a library is [refused in time](pipeline-past-backlog-runs-twice.md). After a pause of its own, the gateway asks the kernel how long each request has lain there. A cluster with under 4 MiB
under way gets its turns whatever the others hold.

**Cost.** redis-py's requests are dropped if it closes without waiting for their replies. A client that gives no name may still end its stream just after sending, as `nc -N` does.

**Tests.** `a_gateway_that_wakes_...` in `crates/cli/tests/clients/giving_up.rs`, `a_cluster_that_is_down_takes_no_turn_from_another`, and `regressions/wrong/unread_request_runs_later.py`, also with `--move`.
