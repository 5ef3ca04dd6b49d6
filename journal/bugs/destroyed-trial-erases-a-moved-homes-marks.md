# Destroying a trial of a backup erased the way to a moved home's marks

**Found by** an independent test of the fix in `backup-from-just-before-a-move-is-unnoticed.md`, by a model.

**How it showed.** A home was backed up and moved. The backup was tried at a third path, and its cluster destroyed there. When the real home was lost and the backup put back, it served an old value as safe.

**Cause.** The destruction cleared every empty path that led to the trial, though the first also led to the real home.

**Fix.** An empty path's marks go only if all its notes lead to the host that is destroying. It costs only that marks stay longer.

**Tests.** `destroying_a_trial_leaves_the_way_to_a_moved_homes_marks` in `crates/host/src/memory.rs`, and the script of this name.
