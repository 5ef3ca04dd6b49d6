# Three stalls that were seen once (KB20)

Known from the project's own records. None was reproduced, and nothing was changed for them.

| Stall | What is known |
| --- | --- |
| A last copy stood still for 8 to 17 s | Not traced. A receiver waits 10 s for a silent source by design, which would look like this. In the shrinks of [KB28](kb28-shrink-on-an-overloaded-machine.md), every drain that was left to run ended |
| Two shards got no new epoch for two minutes | The likely cause was fixed at the time, and `a_new_primary_gets_the_best_log_over_a_link_that_is_slower_than_its_resends` tests it. The run on many machines was not repeated |
| The counting test failed on 2 cores at a load average of 270 | Every member was silent for seconds, and `UNCERTAIN` is the true answer to that. Starved members are now [waited for longer](kb23-sound-members-judged-down.md). The test was not run at that load again |
