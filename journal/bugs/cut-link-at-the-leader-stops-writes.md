# One cut link at the coordinators' leader stopped every write in three zones

**Found by** an independent test of the fixes, by a model. 0.4.0 has it too.

**How it showed.** No write was acknowledged in the 60 s of the cut, and `status` said that a running member wasn't answering.

**Cause.** A member is up only while it has a session with the leader, and a session took only the direct way.

**Fix.** If others follow a leader that has said nothing to this member for a second, one of them carries the session, without reading it. The member is then up, and the link
[is judged like any other](cut-between-two-zones-stops-writes.md). The member keeps dialling the leader, and registers directly before it closes the relayed session.
The second grows by 10 ms for each member, so that a new leader who is greeting a thousand isn't sent more.

A path that carried the leader's side alone would still have greeted the member for ever. So the leader hangs up on a session that brings no byte in 10 s, and the member then takes the direct way only once that has answered a question.

**Rejected.** Handing the lead to a voter that reaches both ends. There may be none, and the leader hears nothing of a member that isn't a voter.

**Cost.** Two channels, so it waits for format 2. In one run, writes stalled for 7.6 s. If the relay dies or freezes, the member is down until it has found another.
The simulator has its own search for the leader, which doesn't relay. The leader [lets in only those that it needs](relayed-members-pass-for-sound.md).

**Test.** `cut_link_at_the_leader_stops_writes`, and `members_that_are_cut_from_the_leader_alone_have_sessions_while_their_zones_are_needed`, `a_leader_hangs_up_on_a_session_that_brings_nothing` and
`a_member_registers_through_another_if_it_is_greeted_and_never_heard` in `coordinator`.
