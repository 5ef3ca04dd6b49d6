# An old store makes a destroyed cluster's folders again (open)

**Found by** an independent test of the operator, by a model.

**How it showed.** A cluster was destroyed, and the store put back to a copy from before that. The agents made its folders again, empty. A new spec of that name was
"restored on its kept volumes", and stayed down. `ebb delete cluster NAME --destroy-data NAME` frees the name, as an event says.

**Cause.** `stop_destroyed` only marks the cluster as stopped. Its volumes stay in the store, so agents create them, and `apply` takes it for any stopped cluster.

**Why it is open.** No fix was built. Dropping the cluster on the word of one host is a small change, but other hosts may have its folders back from a backup and
join later. Those would then be moved to `volumes/set-aside`, where today they stay in place and can run again. A safe fix needs a stored state for a cluster
that some hosts have seen destroyed, in which agents create no folder and `apply` is refused.

**Test.** `regressions/outage/old_store_revives_a_destroyed_cluster.py`, which is expected to fail.
