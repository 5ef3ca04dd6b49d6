# A first coordinator's oldest log led alone, past the last intact member

**Found by** the simulator (seed 920013753 of 689a3edf), which a model ran. It hasn't been tried on real processes.

**How it showed.** Two coordinators' logs had different entries at index 2. The run stops there, so what clients would have seen is unknown.

**Cause**, going by the trace. Of six members, db-1 came back on its very first log, on a host whose list named only itself. The disks of db-2, db-3, db-5 and db-6 were emptied, which included both other voters. The store was lost too. A sole voter must hear from every member, but the rebuilt store's list was partial. So db-1 never asked db-4, which held shards, and took three empty answers as proof that its quorum had never grown.

**Open.** No fix was tried, for lack of time. A sole voter could wait until it knows of as many members as the cluster was created with.

**Test.** `a_sole_voter_waits_for_the_last_intact_member_though_no_list_names_it` is expected to fail. A change to any core may give its seed another story.
