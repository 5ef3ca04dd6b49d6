# A new leader ended the wait beside two old disks

Found by an independent test of the replication core, by a model.

**How it showed.** Six shards waited rightly, and after an election served values that were 10 s old.

**Cause.** The doubt was in the leader's memory, and its successor began without any.

**Fix.** Two rebooted disks [always wait](../only-a-person-gives-up-a-replica.md) beside an empty one, so there is no doubt to remember. A leader also lets no rebooted replicas go on before it has heard the members.

**Cost.** A disk that is lost in a power cut calls for `ebb recover`.

**Tests.** `two_disks_that_lack_only_the_last_moments_writes_wait_beside_an_empty_one_under_any_leader`, and the script of this name.
