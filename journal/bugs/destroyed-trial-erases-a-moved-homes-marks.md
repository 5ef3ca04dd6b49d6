# Destroying a trial of a backup erased the way to a moved home's marks

**Found by** an independent test of the fix in `backup-from-just-before-a-move-is-unnoticed.md`, by a model.

**How it showed.** A home was backed up and moved. The backup was tried at a third path, and its cluster destroyed there. When the real home was lost and the backup put back, it served an old value as safe.

**Cause.** The destruction cleared every empty path that led to the trial, though the first also led to the real home.

**Fix.** An empty path's marks go only if all its notes lead to the host that is destroying.

**Cost.** A note that leads to a removed trial keeps the old marks, so the backup of a moved home that was then destroyed needs `ebb recover` (`tried_backup_outlives_a_moved_homes_destruction.py`).

**What that missed.** A trial at the very path where the backup was taken takes over that path's notes, and its destruction erases them (`trial_at_the_old_path_erases_a_moved_homes_marks.py`). 02cd9fd
serves the old value there too. An independent test of this fix, by a model, found both. [Stamps](../stamps.md) have since replaced the notes, which closed both.

**Tests.** Those two scripts, and the one of this name.
