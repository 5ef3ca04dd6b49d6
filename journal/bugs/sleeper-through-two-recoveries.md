# A member that slept through two recoveries stopped every shard

**Found by** a review of the journal, by a model. It had only been reasoned.

**How it showed.** A cluster was recovered, a member went away, and two more recoveries followed from no coordinator's log. When the member returned, all 12 shards waited for `ebb recover`, and `status` said that two recoveries had met.

**Cause.** The map of a recovery from no log knew only its parent. Only the lost logs said that the sleeper's lineage was the parent's ancestor, and not [a rival](old-coordinator-wipes-recovered-quorum.md).

**Fix.** The store lists the lineages that `ebb recover` began through it, and gives them to the next founder. One store made them in turn, so no clock orders them. They count only if the last is the founder's parent, since another store's recovery may have prevailed meanwhile.

**Rejected.** Taking every lower lineage for an ancestor would let a clock choose between two sets of acknowledged writes.

**What is left.** The shards still stop if the store has lost the list too, if the last restart was an unaided one, or until an upgrade from 0.4.0 is finalized. With a lost store the founder sees the same for an ancestor and for a rival, so it asks a person in both.

**Cost.** A call of format 2, and a number in the store for each recovery.

**Tests.** The script `sleeper_through_two_recoveries_stops_every_shard`, and `the_stores_own_recoveries_are_no_rivals_unless_another_has_prevailed`. `a_recovery_from_no_log_takes_no_earlier_recovery_for_a_rival` shows the rest, and is expected to fail.
