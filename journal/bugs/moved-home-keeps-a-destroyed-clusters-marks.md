# The backup of a cluster that was destroyed after a move needed `ebb recover`

**Found by** an independent test of the fixes to restoring, by a model. [Leaving a store's marks at the old path](second-restore-is-unnoticed.md) had brought it in.

**How it showed.** A home was backed up, ran on and was moved. The cluster was destroyed, and the backup put back. The cluster waited for `ebb recover`, which lost nothing that the backup had.

**Cause.** `--destroy-data` removed only the marks at the present path. The backup named the old one, and took those.

**Fix.** It also removes the cluster's marks at each empty path whose [notes](backup-from-just-before-a-move-is-unnoticed.md) lead to this host. Destroying a trial copy leaves the original's marks alone.

**Cost.** It lists `/dev/shm`'s marks once for each destroyed volume. If any host's folder is at the old path by then, the marks there stay, and the backup still waits for `ebb recover`.

**Since then,** [stamps](../stamps.md) have replaced this fix.

**Test.** The script of this name.
