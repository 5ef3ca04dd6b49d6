# A shard that served only reads needed a second recovery, though a third member had all of it

**Found by** an independent test of the fixes to recovery, by a model. It followed from the fix in `recovery-writes-under-one-coordinator.md`.

**How it showed.** After `ebb recover`, the other coordinators couldn't be seated yet, and three members had a full copy of each shard. Two lost their disks. Half of the shards
then waited for another `ebb recover`. Nothing was lost.

**Cause.** Until the seats are filled an epoch has two replicas, and the third holder follows it as a learner. Only replicas counted as witnesses.

**Fix.** An epoch of fewer than three replicas adds no write, so any log that reaches its first entry has them all. If no replica is a witness, such a log now does. A learner
confirms no reads, so every old replica must have answered too: each is then sealed or has restarted, and serves no stale read. This holds for any epoch that takes no writes.

**Cost.** None.

**What is left.** The shard still waits if the two members don't answer at all, since they may be serving reads, or if their disks go before the third has the epoch's first entry.

**Tests.** The script of this name, and `a_learner_outlives_both_disks_of_an_epoch_that_took_no_writes` in the replication stories. The three stories after it check the limits.
