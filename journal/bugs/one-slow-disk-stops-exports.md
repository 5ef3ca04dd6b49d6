# An export that a slow disk stopped gave a false reason

**Found by** an independent test of the latest fixes, by a model.

**How it showed.** With one member's syncs at 1.5 s, under eight writers, 9 of 9 exports said that a shard took no writes. At 900 ms 1 of 3 failed, and at 600 ms none.

**Cause.** [An export now waits for logged writes](export-passes-an-uncertain-write.md), and its error didn't say so.

**Fix.** The error names that condition, at no cost. The export still fails, where 0.4.0's didn't.

**Test.** The script `one_slow_disk_stops_exports`.
