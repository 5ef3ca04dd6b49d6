# A forgotten host that came back got no pods

**Found by** an independent test of upgrade and recovery, by a model.

**How it showed.** Three forgotten machines returned with the only copies of 18 shards, after every pod was deleted.
Their members never started, and `status` advised `ebb recover`.

**Cause.** The planner took a forgotten host for gone even while its agent reported.

**Fix.** A host is gone only while it is forgotten and silent. Pods, the seed and the advice in `status` all go by that,
and `ebb up` starts a forgotten host of its own home without waiting for it. Its members still leave.

**Cost.** None.

**Test.** `a_forgotten_host_that_comes_back_gets_its_pods`, and the script `forgotten_hosts_get_no_pods`.
