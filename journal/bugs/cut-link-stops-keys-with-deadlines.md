# A cut link stopped a quiet shard's keys with deadlines

**Found by** an independent test of commands, by a model.

**How it showed.** With one follower out of its primary's reach, every `SET EX` and `GET` failed for a minute, while `status` said converged.

**Cause.** The shard's clock needs a reading from each replica. A request that lacked one was refused before it logged anything or began a round. So the follower owed nothing, and was never reported.

**Fix.** Such a refusal begins a confirming round, and so does a restore that lacks a reading. The follower then stalls as it would for any read. The clock's sweep begins none, since no client waits for it.

**Test.** `cut_link_stops_keys_with_deadlines`, and `a_replica_whose_clock_is_out_of_reach_is_reported_though_nothing_is_logged` in `replication`.

**Cost.** A refusal costs a round, as a read does.
