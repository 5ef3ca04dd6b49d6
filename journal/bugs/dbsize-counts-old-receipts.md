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
A shard of up to 256 rows is now [read whole](dbsize-miscounts-unflushed-rows.md), which leaves out every receipt and any other shard's rows. That doesn't help a larger one with a wider gap, where `large_shard_counts_old_receipts` gave 301 for 300 keys.

**In the end.** An exact count needn't scan every shard, only the first slot of each that the cluster was created with. A primary now does that once, logs the receipts' deletion, and notes it in a hidden row. The search by lanes is gone.

- Deletions are ordinary entries, so they don't wait for the finalize. Only the note does, and until then each new primary scans again.
- The scan takes at most half of a sweep's budget, which is 1 MiB in each heartbeat for a member. A slot of hundreds of megabytes so takes minutes, and its few receipts count until then.
- A shard gets its note once it has 64 KiB. A note in every new shard would make an unused cluster look as if it had data. Noting only after a long scan would have a busy cluster scan at its first failover.
- The note's first key was that of the clock's record in slot 0, so no later primary found it. `a_slot_is_scanned_once_and_then_noted` showed that.

A client's own key of exactly a receipt's form in that slot, written under 0.4.0 or earlier, is deleted too. Scans and backups had already left it out.
