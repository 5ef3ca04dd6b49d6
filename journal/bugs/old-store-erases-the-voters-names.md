# An old store erased the hosts' last trace of a grown quorum

**Found by** the simulator (seed 920013753 of 689a3edf), run by a model. It hasn't been tried on real processes.

**How it showed.** The seed came back on its very first log, and every member's disk was emptied. It led alone and started the cluster again, where it should wait for `ebb recover`.
We first blamed [a partial list](sole-voter-with-a-partial-list.md). The trace of every message shows that all five other members answered, and that none had any data left.

**Cause.** A host's list that names another voter stops such a seed. Hosts had listed db-1, db-3 and db-5. Then the store went back to when it named only the seed, and each agent wrote that over its list.

**Fix.** An agent keeps the voters that it has published while the store names fewer than two, unless the store knows of a restart of the quorum. Only a restart leads back to one voter.

**Cost.** None is known. No format changed. If the hosts' lists go back too, [no trace is left](sole-voter-with-a-partial-list.md).

**Tests.** `hosts_still_name_the_voters_after_the_store_goes_back_to_the_seed` puts the store back, and `an_old_store_does_not_let_the_seeds_first_log_lead_emptied_members` has the seed. Both fail without the fix.

**Later.** The seed [no longer goes by any list](sole-voter-with-a-partial-list.md), so the agents' rule and its test are deleted.
