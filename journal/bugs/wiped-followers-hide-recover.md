# After two zones came back empty, `status` blamed the network

**Found by** an independent test of an earlier fix, by a model.

**How it showed.** Two of three coordinators restarted on empty disks while the third still led. Every member answered and nothing was served, but `status` said
`UNREACHABLE` for good, and never named `ebb recover`.

**Cause.** A member went on naming the leader of its last session after that session had ended. The orchestrator takes a named leader for a sign of a quorum, so it didn't ask
about their logs. A voter did the same if its coordinator missed the leader before its session did.

**Fix.** A member names a leader only while it has a session, or while its own coordinator follows one. Its own search still tries the last leader. Clearing the name when a
session ends would have made a voter that follows a leader look leaderless.

**Cost.** None measured. A member between sessions still passes on who the coordinators are.

**Test.** `no_member_names_a_leader_once_the_quorum_is_lost` in `crates/coordinator/tests/control_plane.rs`, and the script of this name.
