# One wrong clock at a start ended an overlap, and revived a token

**Found by** a model's independent test of a case that the manual excused.

**How it showed.** The control machine restarted two days ahead for 3 s, which ended an overlap of 24 h for good. An hour behind, it let a token of 15 s read a password after 50 s.

**Cause.** A restarted orchestrator began each countdown by its own clock alone.

**Fix.** It waits for the keepers' clocks, which [overrule](../credentials-and-clocks.md) its own.

**Cost.** After a change of leader, tokens also wait for the keepers' first reports. A port whose machine has booted refuses old passwords until the keepers have been heard.

**Tests.** `a_wrong_clock_at_a_start_neither_ends_nor_lengthens_a_credential`, and `security/one_wrong_clock_at_a_start_ends_an_overlap`.
