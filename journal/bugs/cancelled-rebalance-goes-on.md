# A cancelled rebalance goes on

**Found by** an independent test of an on-call engineer's work, by a model.

**How it showed.** After its drain was slowed, cancelling a rebalance's rollout exited 0 and undid nothing.

**Cause.** A rebalance was recognised only while it was the latest request.

**Fix.** It is one until it ends or is cancelled. Its step lists the members that people have asked to replace since, and a cancel calls back all others.

**Cost.** None.

**Test.** `a_cancelled_rebalance_undoes_all_of_itself_and_nothing_else`, and the script `cancelled_rebalance_goes_on`.
