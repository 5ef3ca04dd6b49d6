# One machine that was put back from files ended a live installation's backups

**Found by** an independent test of the operator's tools, by a model. It came with our fix for trials.

**How it showed.** `status` called a live cluster a copy, after one controller of three, or the first host to reach a lost store, had come back from copied files.

**Cause.** One machine's word was taken for the whole cluster's.

**Fix.** A host's word no longer counts, and nor does that of a controller that rejoins others. [The recovery decides](trials-still-take-productions-backup.md) instead.

**Cost.** None.

**Tests.** `a_copy_adopts_no_right_to_its_originals_backups`, and the script `one_copied_machine_ends_live_backups`, also with `COPIED=host`.
