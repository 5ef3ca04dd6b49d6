# `ebb user remove` didn't name an empty host's gateway

**Found by** an independent test of access guards, by a model.

**How it showed.** The command exited 0 with no warning, and the user still wrote at a host that a shrink had emptied, and that couldn't reach the orchestrator.

**Cause.** It waited for hosts with volumes, and for gateways that had reported in the last 10 s.

**Fix.** One function lists a cluster's gateways from the store, with every controller's endpoint. `user`, `status`, `clients`, `top` and `slowlog` all use it. An empty host that is forgotten or sealed doesn't count.

**Test.** `regressions/security/cut_off_gateway_is_not_named.py`.
