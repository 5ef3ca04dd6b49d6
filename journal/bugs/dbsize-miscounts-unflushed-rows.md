# `DBSIZE` miscounted rows that weren't yet flushed

**Found by** two independent tests, by models. One saw it too high after expiry and splits, and the other too low beside short-lived locks.

**How it showed.** With 2,250 keys it gave 2,789 after others had expired, and 4,975 after they were written again. With 2,000 keys and 4,000 released locks it gave 859.

**Cause.** Only a flush finds out whether a row hides an older one. Until then every value counted as a new key, and every deletion took an older key off.

**Fix.** At a `DBSIZE`, a member looks up a sample of each shard's unflushed rows in its tables, and reads a small shard whole. The totals, which the metrics use, take a key off only if its first write in memory is a deletion.

**Rejected on paper.** Flushing such shards takes up to 30 s to help, and doesn't help under load.

**A mistake.** The first version took a shard's slots from the store, which has none until a split. So `DBSIZE` crashed the members of any other cluster. It had been tried only by a script that splits. The older scripts showed it at once.

**Cost.** A `DBSIZE` takes up to 200 ms more, on a thread of its own. The sample adds an error of its own, of up to 9% in the script's runs.

**What is left.** The metrics, and shards that the 200 ms don't reach, count a rewritten key twice until it is flushed.

**Tests.** `a_recount_sees_which_rows_in_memory_hide_older_ones`, and the scripts `dbsize_counts_rewritten_keys_twice` and `released_locks_zero_dbsize`.
