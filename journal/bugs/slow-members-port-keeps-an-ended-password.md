# A member's own port ended an overlap by its machine's clock

**Found by** an independent test of access and the operator, by a model.

**How it showed.** A host's clock was an hour behind, and the orchestrator stopped during an overlap of 10 s. 20 s after its end, the old password still wrote at that host's member. A clock that was ahead ended an overlap at once.

**Cause.** The end is in the orchestrator's time, and the member took the time left from its own clock.

**Fix.** While passwords overlap, the agent tells its members when the machine booted, by the orchestrator's clock. They add the uptime. A plain offset between the two clocks was rejected: a member begins to count at its first client, and its clock may have been corrected by then.

A machine that reboots with no orchestrator [refuses old passwords](restarted-gateway-keeps-an-ended-password.md).

**Cost.** One optional field in the members' directory, which 0.4.0 ignores.

**Test.** The script `slow_members_port_keeps_an_ended_password`.
