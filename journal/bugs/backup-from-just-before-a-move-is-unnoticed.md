# A backup from just before a home was moved passed for current

**Found by** an independent test of the fixes to restoring, by a model. 02cd9fd has it too.

**How it showed.** A home was stopped, backed up and moved, and a key was overwritten. The home was lost, and the backup put back at the first path, with no reboot. It served the old value, and `status` said safe.

**Cause.** Marks are filed by path. Those at the old path stopped at the move, which is just when a person takes a backup.

**Fix.** A start at a new path leaves a note among the old marks that says where they went on. Every start follows such notes, and takes the latest of each mark, so the backup is noticed at any path and after any number of moves.
If the home was copied, the note names the folder that stayed, by its inode and time of birth. The note counts only once that folder is gone, and is dropped if that folder starts again. So trying a copy doesn't make the original old.

A copied mark also had the time of the copying, so it could later replace one that was written after it. It now keeps its time.

**Design that was dropped.** Leaving the note only if the old home is gone at the first start would miss a home that is copied, checked, and only then deleted.

**Cost.** A small file in `/dev/shm` for each member and move. With the original gone, a backup that has been run once waits for `ebb recover` the second time, at another path too.

**Limits.** The original folder can still run after its copy has, since that can't be told from a trial. Marks are ordered by their files' times, so setting the clock back between two runs can make the earlier one count. A move that an earlier build made left no note.

**Since then,** [stamps](../stamps.md) have replaced this fix.

**Test.** The script of this name.
A review by a model found that `only_the_marks_that_would_vouch_for_an_old_copy_leave_with_a_moved_home` had lost two checks. It again covers a restart in place, and a new path that has later marks.
