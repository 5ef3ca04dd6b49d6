# `ebb recover` deleted a key that a returned replica had

**Found by** an independent test of disks and storage, by a model.

**How it showed.** A key that never changed was deleted, and its sound copy set aside.

**Cause.** No log joined that copy to the present one, so its rows counted for nothing.

**Fix.** A salvage keeps such a value unless something shows a later write. See [What a salvage keeps](../what-a-salvage-keeps.md).

**Cost.** A key in the listed slots may keep an older value, where it was deleted before. The dry run and the command say so, and name the member.

**Test.** `a_recovery_keeps_a_key_from_a_sound_tree_that_no_log_reaches`, and the script of this name.
