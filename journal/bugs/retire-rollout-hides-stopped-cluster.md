# A rollout of `retire` said nothing of a stopped cluster

**Found by** an independent test of the operator, by a model.

**How it showed.** `retire` and `wait --all` both passed in silence, with a stopped cluster's volumes still on the hosts
in three zones.

**Cause.** The rollout dropped the warnings of its rehearsal, and `wait --all` looked only at running clusters.

**Fix.** The warnings are passed on. `wait --all` fails while a stopped cluster has a volume on a retiring host.
`forget` already gave the warning.

**Cost.** `wait --all` exits 1 until that cluster is started or destroyed, or the retirement is undone.

**Test.** `a_rollout_of_retire_names_a_stopped_cluster`, `a_stopped_clusters_volumes_on_a_retiring_host_fail_the_wait`.
