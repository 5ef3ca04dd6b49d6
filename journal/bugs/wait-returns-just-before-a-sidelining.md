# Open: `ebb wait` returned just before a member was sidelined

**Found by** the audit, run by a model, with seed 9104.

**How it showed.** A coordinator was frozen for 0.67 s. `ebb wait` exited 0 about 40 ms after it woke. Another 50 ms later, `status` showed it sidelined for a sync of 674 ms, and it stayed so for 3 s. No write was lost.

**Cause.** Probably the freeze caught a sync, and the member answered the call before it reported that. The record doesn't show whether the leader had already seen the slowness, which would break
[the promise](../../docs/guarantees.md#5-convergence).

**Fix.** None has been tried.

**Test.** Only the audit's `converges`, in the scene `ask_just_after_a_freeze`. It failed once, and is unchanged.
