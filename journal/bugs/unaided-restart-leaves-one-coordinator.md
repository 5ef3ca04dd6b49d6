# A restart left one coordinator of five

**Found by** an independent test of the replication core, by a model.

**How it showed.** With one zone late, the cluster ran on one voter, whose death then stopped it.

**Cause.** A restart made a sole voter, and the others were seated all together or not at all.

**Fix.** The quorum [waits for a person](../waiting-for-a-person.md), and then resumes with the same seats.

**Test.** `regressions/operator/unaided_restart_leaves_one_coordinator.py`.
