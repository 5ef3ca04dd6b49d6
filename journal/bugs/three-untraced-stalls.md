# Three stalls that were seen once

Known from the project's own records. None was reproduced, and nothing was changed for them.

| Stall | What is known |
| --- | --- |
| A last copy stood still for 8 to 17 s | Not traced. A receiver waits 10 s for a silent source by design, which would look like this. In the shrinks on [an overloaded machine](shrink-on-an-overloaded-machine.md), every drain that was left to run ended |
| Two shards got no new epoch for two minutes | The likely cause was fixed at the time, and `a_new_primary_gets_the_best_log_over_a_link_that_is_slower_than_its_resends` tests it. The run on many machines was not repeated |
| The counting test failed on 2 cores at a load average of 270 | Every member was silent for seconds, and `UNCERTAIN` is the true answer to that. Starved members are now [waited for longer](sound-members-judged-down.md). The test was not run at that load again |

**A second try at the first.** The 8 s were seen in [a shrink from 10 members to 6](../controllers.md) with every pod deleted midway. That was run 37 times on 189803a, with 48 MiB
and no replicated controllers, and each shrink ended within 3.6 s. In 5 more, one leaver's host came back 2 s after the others, and the bytes moved never stood still for over 1.1 s. But 02cd9fd
didn't show it in 20 runs either, so this is no sign of a fix. The 17 s were on 30 machines, where one receiver [went on alone](../ending-a-drain.md), which that entry takes up.

**Test.** None is marked as expected to fail, since no script has been found that fails.
