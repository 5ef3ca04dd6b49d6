# A state that lasts under a second may leave no event (open)

**Found by** a model's test of the manual.

**Cause.** The orchestrator looks at each cluster once a second, and `status` can see what falls between.

**The attempt.** [A patch](../../experiments/attempts/events-of-shown-states.patch) hands the first trouble that a caller was shown to the next look. Quick restarts that left no event fell from 7 of 10 to 0 of 10, in one run each.

It isn't in the product. `status` pings the members and the look doesn't, so by the code a lasting disagreement would write two events a second for as long as somebody polls, and push out the others. That wasn't tested.
A brief state that nobody saw would still leave no event.

**Test.** `brief_state_leaves_no_event`, which is expected to fail.
