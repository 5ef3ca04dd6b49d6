# An ended password returns with the orchestrator

**Found by** an independent test of the fixes of access, by a model.

**How it showed.** Gateways took a password again that they had ended on time.

**Cause.** They defer to the orchestrator as soon as it answers, but it ends nothing until it has a term.

**Fix.** A gateway never takes back a password that it ended while alone. In touch, it ends one once both its countdown and the orchestrator's clock have passed the end. So it needn't know whether that has a term.

**Cost.** A gateway that starts while the orchestrator's clock is ahead refuses an old password until that clock is put right.

**Tests.** `a_password_that_a_gateway_has_ended_stays_so_and_no_jump_ends_one`, and the script `ended_password_returns_with_the_orchestrator`.
