# A hand-over runs a long pipeline's end first

**Found by** an independent test of the known bugs, by a model. A key was read as 600,000 and then as 25.

**Cause.** A connection that was silent for 2 s passed for idle.

**Fix.** A redirect needs a [ticket](../moving-clients-by-facts.md), which that entry describes with its cost and the attempts that failed.

**Test.** The script `hand_over_reverses_a_long_pipeline`. The tests of `moves/tickets`, and the simulator's latecomer, check the rule.
