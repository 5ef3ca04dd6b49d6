# A gateway that restarted without the orchestrator kept an ended password

**Found by** an independent test of fixes, by a model.

**How it showed.** A host's clock was an hour behind, the orchestrator was down, and the gateway was killed. The old password wrote there 20 s after its end.

**Cause.** Until its first report, a gateway counted by its machine's clock.

**First fix.** It read [the note that its agent leaves for members](slow-members-port-keeps-an-ended-password.md). An endpoint had no such note, and a reboot voids it, so those still went by their own clocks.
After a reboot with a slow clock, a host's gateway and its member both took a password 10 s after its end.

**Fix.** No port goes by its machine's clock. One that hasn't had the orchestrator's time since its machine booted refuses every overlapping password, and takes it again once it has the time.

| Where a gateway that restarts gets the time | Verdict |
| --- | --- |
| The agents' note, for endpoints too | A control machine may have no agent |
| **A note of its own, with the boot's id and a checksum** | Kept. Gateways and endpoints both hear the orchestrator themselves, so one rule serves both |

Reading the code showed two more ways, which weren't reproduced. A gateway opened its ports before it first looked at the overlaps, and now opens them without the ended passwords. And the countdowns ran on a clock that stops while a machine is suspended, and now run on its uptime.

A gateway that takes over from release 0.5.0 finds no note, and would close the connections that use an old password. So it first asks the orchestrator, for up to 6 s. At first it asked only once, but an upgrade restarts the orchestrator just as it replaces the endpoint, which then refused old passwords for a second (`upgrade_locks_old_passwords_out`).

**Cost.** After a reboot without the orchestrator, clients with an old password are locked out of that machine until it returns.

**Tests.** `security/restarted_gateway_keeps_an_ended_password` and `security/rebooted_host_keeps_an_ended_password`, which each failed before its fix, and `a_restarted_endpoint_takes_an_old_password_only_while_it_knows_the_orchestrators_time`.
