# An export gave a deadline that no server takes

**Found by** an independent test of fixes, by a model.

**How it showed.** Keys had the greatest `PXAT`. After failovers, 19 of 30 were exported with a greater one, and failed to load.

**Cause.** [Our own fix](restore-expires-keys-early.md) added the shard's lag with no limit.

**Fix.** A deadline leaves as at most that value.

**Cost.** None.

**Tests.** `wrong/export_gives_an_impossible_deadline`, which failed before the fix, and `the_latest_deadline_leaves_as_it_came`.
