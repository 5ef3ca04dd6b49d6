# The backup of a destroyed cluster needed `ebb recover` if members had left since

**Found by** an independent test of restoring, by a model. Keeping a removed member's marks had brought it in.

**How it showed.** A home was backed up, three coordinators were replaced, the cluster was destroyed, and the home was put back. The cluster waited for `ebb recover`, which lost nothing that the backup had.

**Cause.** `--destroy-data` removed only the marks of the volumes that it found.

**Fix.** Destroying a volume for that reason removes all of its cluster's marks on that host. It costs nothing.

A host that had no volume left [took a second fix](mark-of-a-later-epoch.md).

**Tests.** `a_destroyed_cluster_takes_the_high_water_marks_of_its_former_members_too` in `crates/host/src/memory.rs`, and the script of this name.
