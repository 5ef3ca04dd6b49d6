# `ebb recover` said that a live member gave no answer

**Found by** a test of recovery that failed now and then on a busy machine, and by an independent test of recovery, by a model.

**How it showed.** A dry run was answered by everyone, and the next one, or the command, was refused for a member that was running.

**Cause.** A member that is no coordinator starts one to say what log it has, and ends it after 5 idle seconds. A connection that came just then was dropped, on the belief
that its caller would dial again, which this caller doesn't. The command looks for a leader for exactly 5 s, so two runs in a row aimed at that moment.

**Fix.** The coordinator's thread stays, and starts again for the next connection in its queue. The check for an ended thread is gone.

**Cost.** One sleeping thread in each member that was ever asked.

**Test.** `a_call_that_comes_just_as_an_idle_coordinator_ends_is_answered`, in the coordinator's tests. It failed in 8 runs of 11 without the fix.
