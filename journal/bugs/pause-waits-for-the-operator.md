# A drain went on in a pause while the operator hung

**Found by** an independent test of the operator, by a model.

**How it showed.** `ebb pause` succeeded with the operator frozen, and data moved at full rate until the operator was
replaced.

**Cause.** Only the operator passed a pause, a drain rate or maintenance on to the coordinators, and the command never
looked.

**Fix.** The command waits until the coordinators have it. After 300 ms the orchestrator sends the planner's policy
itself, under the fence that they already have. It never lifts a pause. If the coordinators don't answer, the command
says so. Replacing the operator was rejected, since a busy one would be killed for every pause.

**Cost.** A command makes one more observation. A pause of a cluster that doesn't answer takes up to 3 s.

**Test.** `a_pause_holds_without_the_operator_and_says_how_far_it_was_saved` on real processes, and
`a_pause_reaches_the_coordinators_without_the_operator_and_a_resumption_does_not`.
