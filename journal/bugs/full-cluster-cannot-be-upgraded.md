# A full cluster could not get the release that frees it

**Found by** a model's independent test of the operator's tools.

**How it showed.** 0.6.0 had filled its disks for good. The upgrade halted before that cluster, and advised deleting keys, which 0.6.0 could no longer do.

**Cause.** The gate starts no cluster that refuses writes, whatever the cause.

**Fix.** An upgrade starts a cluster that is full, if every member on a present host is up. Its step notes that, so staying full is no failure. Overlooking fullness altogether would let a release that fills disks spread.

**Cost.** Such a cluster's soak shows only that its members stay up. The step has one more field of JSON.

**Tests.** `full_cluster_cannot_get_the_release_that_frees_it` and `a_full_cluster_is_upgraded_unless_it_fills_up_only_with_the_new_release`.
