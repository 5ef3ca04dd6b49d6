# `DBSIZE` weighed deadlines by bytes

**Found by** an independent test of commands, by a model.

**How it showed.** With 50,000 expired counters beside 1,000 large pages, `DBSIZE` stayed at 51,000.

**Cause.** A table's eight quantiles of deadlines divide its bytes, and were applied to its rows.

**Fix.** Tables also get twenty quantiles of their rows. The steps shrink towards the end, since the error matters in proportion to the keys that are left. Eight equal steps would still have counted about 6,400 here.

**Test.** `dbsize_keeps_small_expired_keys` now gives 1,029. A unit test has the reverse mix too.

**Cost.** About 120 bytes of manifest for each table with deadlines, from format 2. Older tables keep the old estimate until they are merged. A thousandth of a table's expired rows may still count.

**Tried.** An enum in place of the stored `Option` has the same bytes, but changed the released samples in `formats/`. A mark keeps those as they were.
