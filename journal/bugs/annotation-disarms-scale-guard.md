# An annotation let an old file undo a scale

**Found by** an independent test of the runbook, by a model.

**How it showed.** After `kubectl annotate`, `label` or `patch`, a file with 10 members shrank a cluster that had been
scaled to 25.

**Cause.** Every apply forgot all that `ebb scale` had replaced, and an edit of the live object is an apply.

**Fix.** An old value is forgotten only when a file changes that very key, or a forced apply puts it back.

**Cost.** A file that goes back to the size from before a scale needs `--force`, even if a file with the scaled size was
applied in between.

**Test.** `only_a_file_that_changes_a_key_takes_it_over_from_a_scale`.
