# An ended password returns with the orchestrator

**Found by** an independent test of the fixes of access, by a model.

**How it showed.** Gateways took a password again that they had ended on time.

**Cause.** They defer to the orchestrator as soon as it answers, but it ends nothing until it has a term.

**Fix.** None yet. A gateway should count as alone until then.

**Cost.** It is open.

**Test.** The script `ended_password_returns_with_the_orchestrator`.
