# A folder went on a roll call from before a wait for the keepers

**Found by** a review of the change that lets an agent's question [wait for the keepers](../when-leavers-are-the-limit.md). No release had the bug.

**How it showed.** The keepers were slow to save a request while an agent asked its last question. Two zones froze meanwhile, and the folder went 0.75 s later.
That is within the 3 s that a check may be old. But before the change, the folder stayed.

**Cause.** The orchestrator made its roll call first, waited for the keepers for up to a second, and then decided on the answers from before the wait. A second try used them again.

**Fix.** The wait comes first, and each try makes a roll call of its own.

**Cost.** A last question that has to wait for the keepers makes its roll call afterwards, and one that is tried again makes another. No timer comes back.

**Test.** `regressions/loss/folder_goes_on_a_roll_call_from_before_a_wait.py`. It needs a removal to fit in a few seconds, so CI doesn't run it.
