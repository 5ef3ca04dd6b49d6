# A split's new half had no recorded commit

Found by an independent test of the replication core, by a model.

**How it showed.** The parent waited beside old disks, while its new half served 98 keys that were 12 s old.

**Cause.** A split copied only some of the map's tables.

**Fix.** It copies them all, and names every field of the map, so a new one doesn't compile until it is considered. The tables stay apart, as stored maps have them.

**Cost.** None.

**Tests.** `a_commit_that_was_recorded_before_a_split_exposes_old_disks_in_both_halves`, and the script of this name.
