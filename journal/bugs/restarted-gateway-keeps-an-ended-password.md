# A gateway that restarted without the orchestrator kept an ended password

**Found by** an independent test of fixes, by a model.

**How it showed.** A host's clock was an hour behind, the orchestrator was down, and the gateway was killed. The old password wrote there 20 s after its end.

**Cause.** Until its first report, a gateway counted by its machine's clock.

**Fix.** It reads [the note that its agent leaves for members](slow-members-port-keeps-an-ended-password.md).

**Cost.** One reading of those files at its start. An endpoint has no such note, and a reboot voids it, so those still go by their own clocks.

**Tests.** `security/restarted_gateway_keeps_an_ended_password`, which failed before the fix.
