# `DBSIZE` counted the first release's receipts

Known from the third release's changelog.

**How it showed.** With one key of the user's and 50 old receipts, `SCAN` gave one key and `DBSIZE` said 51.

**Cause.** The first release kept the `proxy` user's receipts as ordinary keys, and tables store only a total.

**Fix.** Their names are known: each shard had lanes 1, 2 and so on in its first slot. At a `DBSIZE` a member looks up the lane after the last one
that it has found, until one is missing, and leaves those out of its count. No format changes.

**Cost.** One lookup for each shard at each `DBSIZE`, and one for each receipt after a restart or a move.

**What is left.** The count is still an estimate. Lanes after one that never ran a write stay in it, and the metrics count them all.

**Test.** `regressions/wrong/dbsize_counts_old_receipts.py`, which fails without the fix. It wrote a hash tag that the first release didn't use, and now
writes the real one.

**Settled.** What is left is at most one key for each lane that the first release opened, and never grows. It stays, since `DBSIZE` is an estimate, and an exact count would scan every shard.

**Later.** The search now passes up to 64 unused lanes in a shard that has a first one, at as many lookups for each `DBSIZE`. The script has two such gaps, and gave 3 for one key before.
A shard of up to 256 rows is now [read whole](dbsize-miscounts-unflushed-rows.md), which leaves out every receipt and any other shard's rows. That doesn't help a larger one with a wider gap: `large_shard_counts_old_receipts` is expected to fail.
