# A clock that was set back lengthened a gateway's token

**Found by** a model's independent test of local gateways.

**How it showed.** The control machine's clock went back an hour, a user was added, and the orchestrator died. A token of 25 s still wrote at 50 s.

**Cause.** Members compared a token's end with the latest time that their agent had noted. Only old passwords had countdowns, and only in the member's memory.

**Fix.** The agent keeps a countdown for each token and old password, in the directory. And [the keepers overrule](../credentials-and-clocks.md) one machine's clock.

**Cost.** One entry in the directory for each end.

**Tests.** `an_agents_count_outlasts_a_jump_and_not_a_boot`, and `security/set_back_clock_lengthens_a_gateways_token`.
