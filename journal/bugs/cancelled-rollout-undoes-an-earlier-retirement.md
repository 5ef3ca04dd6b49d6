# A cancelled rollout undoes an earlier retirement

**Found by** an independent test of an on-call engineer's work, by a model.

**How it showed.** A host that a colleague had retired was never emptied, once a later `--retire auto` was cancelled.

**Cause.** The cancel kept the cluster on every host that the step named.

**Fix.** A step forgets, as it starts, the hosts that its cluster was leaving anyway. A rollout of `retire` makes clusters wait only on hosts that it retires itself.

**Cost.** None.

**Test.** `a_cancelled_shrink_undoes_all_of_itself_and_nothing_else`, and the script `cancelled_rollout_undoes_an_earlier_retirement`.
