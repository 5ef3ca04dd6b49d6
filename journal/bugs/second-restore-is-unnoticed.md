# A backup passed for current once the home, or a copy, had been started at another path

**Found by** an independent test of restoring, by a model.

**How it showed.** A backup was tried in a scratch folder, where it was rightly taken for old. Put back at the home's own path, with no reboot, it served an overwritten value, and `status` said safe.

**Cause.** A start at a new path [took the marks along](ebb-down-forgets-marks.md) and left none, which looks like a reboot.

**Fix.** A store's marks are copied, and stay behind too. They expose any disk from before that moment. They can't vouch for a stale one, because they name only the processes that ran at the old path,
and a later epoch names a later process. A coordinator's or controller's mark names no process, so it still moves.

**Design that was dropped.** A link from the old path to the new would also expose a copy from the very moment of the move. But trying a copy of a stopped home would then make the original need `ebb recover`.

**Limit.** So a copy that was current when another copy was started elsewhere can still be run: they are two installations from then on. It costs a few KiB in `/dev/shm`.
That now holds [only for the original folder](backup-from-just-before-a-move-is-unnoticed.md).

**Since then,** [stamps](../stamps.md) have replaced this fix.

**Test.** The script of this name.
The test before it there demanded that no mark stays behind. The new one demands that of the two kinds that could vouch.
