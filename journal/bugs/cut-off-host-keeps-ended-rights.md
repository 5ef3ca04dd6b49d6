# A host that can't reach the orchestrator keeps ended rights (open)

**Found by** a model's review of the manual's exceptions.

**How it shows.** A host is cut off from the orchestrator alone. 20 s after a removal and a revocation, the user still writes at its gateway, and the token still reads its metrics. `ebb user` names the host. `ebb token revoke` doesn't.

**Cause.** A host goes by the orchestrator's last word.

**The attempt.** We built [a lease of 10 s](../../experiments/attempts/lease-on-rights.patch) for a gateway's logins and for its metrics.

| After 20 s | Without | With the lease |
|---|---|---|
| The host is cut off, and both rights have ended | Both work | Both are refused |
| The orchestrator is down, and no right has ended | Both work | Both are refused |

So it stops every client whenever the orchestrator is down, which the manual promises it won't. A lease on the metrics alone would stop no client. But hosts serve metrics for just that outage, and a longer lease only moves both limits.

**Only weighed.** Hosts could ask each other for a later list, which would tell a cut link from an orchestrator that is down. That needs a new message and signed lists, and does nothing for a group of hosts that is cut off together.

**Test.** `cut_off_host_keeps_ended_rights`, which is expected to fail. With `--down` it checks the second row.
