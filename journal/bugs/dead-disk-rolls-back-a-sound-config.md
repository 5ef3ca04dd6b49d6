# One failed disk rolled back a sound config

**Found by** an independent test of the fixes to configs' trials, by a model. Those fixes caused it.

**How it showed.** In mid-change, a member that had long run the new config lost its disk, and its pod was deleted. The config was rolled back.

**Cause.** Any crash loop that began with a pod was blamed on the config, though the rule is meant for members that are killed.

**Fix.** It counts only if the member was ended by a signal. One that exits by itself is judged in its own batch, as before.

**Cost.** A member that keeps being killed for another reason, just after its pod was deleted in mid-change, still rolls the config back.

**Tests.** `a_member_that_has_passed_its_trial_and_then_keeps_failing_rolls_nothing_back`, and the script of this name.
