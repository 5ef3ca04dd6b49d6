# Trying a backup on the same machine can make a moved home need `ebb recover`

**Found by** an independent test of the fix in `backup-from-just-before-a-move-is-unnoticed.md`, by a model. That fix caused it.

**How it shows.** In three ways, and the recovery lost nothing in any.

- A backup from before a move is started at a third path. It takes the real home's coordinators' marks, so that home can't lose one disk of three.
- A copy is tried and removed, and the home is then moved to another disk. The trial passes for its successor.
- A backup is tried after a move, and the home is then moved back.

**Cause.** Notes lead from each path to every later one, and can't tell a trial from a restore once the original folder isn't there.

**Fix.** The notes are gone. A [stamp](../stamps.md) tells a copy from its original, and each has marks of its own.

**Tests.** `trial_takes_a_moved_homes_coordinator_marks.py`, `tried_copy_stops_a_home_that_moves.py` and `tried_backup_stops_a_home_that_moves_back.py`.
