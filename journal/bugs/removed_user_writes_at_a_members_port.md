# A removed user wrote at a member's own port

**Found by** an independent test of access guards, by a model.

**How it showed.** 20 of 20 users wrote there just after `ebb user remove` had returned. `ebb user list` also left out the connections at such ports.

**Cause.** A member read its agent's file every 500 ms, and nobody waited for it, or asked it for its clients.

**Fix.** The command asks every running member for its metrics, and a member reads the file before it answers. Those that are silent are named. `ebb user list` asks them for their clients, from format 2 on.

**Cost.** One connection to each member for each of those commands.

**Tests.** `regressions/security/removed_user_writes_at_a_members_port.py`, and `a_rotation_fails_no_request_and_shows_who_has_the_old_password`.
