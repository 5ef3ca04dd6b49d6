# A member that missed many splits hung on its return

Found by an independent test of the replication core, by a model.

**How it showed.** A member with a few megabytes of unflushed writes was down while `shards` went from 4 to 4,096. On its return it was silent, and grew by
80 MiB a second.

**Cause.** Each new shard logged its own version of every recent entry of its parent, so the work was entries times shards.

**Fix.** Before a replica gets more than seven new shards at once, the store flushes it, and the new shards share those files. Dropping the replica in
place of forking it would have helped only where the map has no more use for it, and so not on a leaver.

**Cost.** Such a split holds the member's event loop for one flush of each replica. If the disk refuses the flush, the split goes on as it did before. No format changes.

**Tests.** `a_replica_that_splits_many_ways_at_once_...` in the store's tests, and `regressions/outage/member_that_missed_splits.py`, in which the member now takes 2 s and 50 MiB.
