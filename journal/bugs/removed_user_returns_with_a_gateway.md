# A removed user returned with a gateway's restart

**Found by** an independent test of the code's design, by a model.

**How it showed.** A host's disk was full at the removal, and the command named nobody. The gateway later restarted without the orchestrator, and took the password again.

**Cause.** Gateways reported the version in their memory, and a failed save was only logged. Agents did the same for members' own ports.

**Fix.** Both report the version that is on disk.

**Cost.** `ebb user` waits for one more sync on each host.

**Test.** `regressions/security/removed_user_returns_with_a_gateway.py`.
