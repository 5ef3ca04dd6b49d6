# Two hosts' clocks ended every token

Found by a model's independent test of [the rule for credentials' clocks](../credentials-and-clocks.md), which had caused it. Two hosts of three jumped two days ahead for 4 s, while the orchestrator ran with the right time. A token of 24 h ended for good, and its local gateway exited.

The keepers' time was taken at once whenever it went forward, against both the orchestrator's clock and its running time. Running time now has a voice too, and the middle of the three counts.

Tests: `two_hosts_clocks_end_every_token`, and `neither_the_keepers_nor_the_orchestrator_alone_move_a_time_that_was_agreed`.
