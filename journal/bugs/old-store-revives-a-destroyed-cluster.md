# An old store makes a destroyed cluster's folders again

**Found by** an independent test of the operator, by a model.

**How it showed.** A cluster was destroyed, and the store put back to a copy from before that. The agents made its folders again, empty. A new spec of that name was
"restored on its kept volumes", and stayed down. `ebb delete cluster NAME --destroy-data NAME` frees the name, as an event says.

**Cause.** `stop_destroyed` only marks the cluster as stopped. Its volumes stay in the store, so agents create them, and `apply` takes it for any stopped cluster.

**Fix.** A grave takes the cluster's place in [the record of requests](../record-of-requests.md), and the store drops the cluster. Other hosts may have its folders back from a backup, so none
moves until the keepers are read, and such a host brings the cluster back until then.

**Test.** `regressions/outage/old_store_revives_a_destroyed_cluster.py`.
