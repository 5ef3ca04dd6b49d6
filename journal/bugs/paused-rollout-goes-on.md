# A paused rollout went on to create clusters

**Found by** an independent test of the operator, by a model.

**How it showed.** It was paused in a soak, and then created its next cluster and ended.

**Cause.** A rollout counted as paused only while one of its existing clusters was.

**Fix.** The pause is stored on the rollout, by `pause --all` too, and no step starts or ends in it. A pause of a
cluster that is yet to be created is refused, where it did nothing.

**Cost.** The rollout gains an optional JSON field.

**Test.** `a_paused_rollout_creates_no_cluster_and_a_resumed_one_leaves_none_paused`.
