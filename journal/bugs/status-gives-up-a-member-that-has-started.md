# `status` advised giving up a member that had started after all

**Found by** the simulator, on seeds 910003401 and 910007172 of 6f9c3e53.

**How it showed.** The coordinators waited for a member that was only cut off or slow to return. `status` printed `ebb recover --give-up` for it, though no disk was lost.

**Cause.** That advice is for a member that can't start, which was judged by its pod's streak of exits. A streak stays in the status until the next exit, however long the process then runs.

**Fix.** The streak counts only while the process is under 2 s old, or has ended within the agent's longest backoff.

**Cost.** For a member whose failing starts take longer than that, the advice shows only part of the time.

**Test.** `a_member_that_has_started_after_many_exits_is_not_to_be_given_up`.
