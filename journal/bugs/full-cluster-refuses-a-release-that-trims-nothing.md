# A full cluster refused a script that left a value's size alone

**Found by** a model's independent test of scripts.

**How it showed.** A script that released a lock, and trimmed a list that was short already, got `OOM`. The same commands ran in a `MULTI`.

**Cause.** A script's dry run counted a value of the same size as added data. The transaction was judged by its commands' classes.

**Fix.** [One rule for every request](../charging-a-write.md): only growth is refused.

**Cost.** None. The dry run is gone.

**Tests.** `a_full_shard_refuses_only_the_writes_that_make_a_value_larger`, and `regressions/outage/full_cluster_refuses_a_release_that_trims_nothing.py`.
