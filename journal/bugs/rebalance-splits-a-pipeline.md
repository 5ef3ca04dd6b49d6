# A rebalance ends in the middle of a pipeline

**Found by** reading the code while tickets were built. `SET key 1; SET key 2` left 1.

**Cause.** After the rebalance the old gateway served again, and ran the pipeline's start after its end.

**Fix.** It redirects an address for as long as that has a silent pooled connection. Plain clients at that address get `MOVED` there meanwhile.

**Test.** The script `rebalance_splits_a_pipeline`.
