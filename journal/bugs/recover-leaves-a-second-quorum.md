# Old coordinators formed a second quorum after a recovery

Found by an independent test of upgrade and recovery, by a model.

**How it showed.** All three coordinators were off when `ebb recover` restarted the group from a former one's log. They
came back, elected a leader and kept it. Their members served old values, and `INCR` gave one number twice. After a
short outage of the new group, every member moved to the old leader for good.

**Cause.** The lineage travelled only in Raft's messages, and the two groups shared no voter. Members, gateways and the
operator took any leader that answered.

**Fix.** Everyone keeps the highest lineage that they have heard of, and follows no lower one
([the table](../../docs/internals/coordinators.md#lineages)). Each leader compares lineages with the members that have no
session with it. A member that hears of a higher one ends its older epochs at once, so an old primary neither reads nor
vouches for a proof. `ebb recover` stores the new lineage at once, and no volume goes on an earlier quorum's proof.
A late call to bootstrap starts nothing once there has been a restart.

**Cost.** No shard serves between a restart of the quorum and its recovery; shards with all their replicas used to. A
leader dials up to 32 absent members a second. Each volume of a recovered cluster gains a small file.

**What is left.** An old group that is cut off from everyone who knows better, with all three replicas of a shard, serves
it to the gateways on that side until they hear. Only a lease could stop that, and reads would then depend on clocks and
on the coordinators being up.

**Tests.** `coordinators_that_were_only_cut_off_give_way_to_a_restarted_quorum_and_keep_their_logs`, the gateway's
`once_a_lineage_is_heard_of_no_earlier_primary_is_used`, and the simulator's `old_quorum`, which fails without
`LineagesAreCompared` or `EarlierEpochsEnd`. The simulator had never restarted a quorum whose voters could return.
