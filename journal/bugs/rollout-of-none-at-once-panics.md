# A rollout of no clusters at once could kill the orchestrator

**Found by** a story that makes random requests, at its seed 161.

**How it showed.** A paced `scale --retire` with `atOnce` 0 panicked, if it named a cluster that another rollout had yet to create.

**Cause.** The pace was checked after the rehearsal that chooses hosts, which took the step itself for an earlier one and looked its cluster up.

**Fix.** The pace is checked first.

**Cost.** None.

**Tests.** `a_pace_of_no_clusters_at_once_is_refused_before_anything_is_rehearsed`.
