# A removed user wrote at a local gateway that a new leader had yet to hear

**Found by** a model's independent test of local gateways.

**How it showed.** Just after a restart of the orchestrator, `ebb user remove` exited 0 and named nobody. The user wrote for up to 1.5 s more, in 10 of 12 removals.

**Cause.** The orchestrator awaited only the local gateways that had reported to it, and took an empty list for a full one.

**Fix.** One roll of local gateways serves users, rotations and finalizes. It counts those whose tokens are in force. It is complete once the leader has run for 10 s, which is the silence after which the manual stops naming a gateway, or if the leader made all of the tokens itself. A wait of one gap between reports would have missed a gateway that was stuck in a call to the dead leader.

**Cost.** In a cluster with such tokens, a change of users waits for up to 10 s after a change of leader. The change itself takes effect at once.

**Tests.** `a_new_leader_waits_only_for_the_gateways_of_earlier_tokens`, and `security/removed_user_writes_at_an_unheard_local_gateway`.
