# A damaged shard stuck, though one member had the rows

**Found by** the simulator, in 3 of 3,000 seeds of `--lasting-damage`, and by a model's reading of an earlier fix.

**How it showed.** `status` said for good that every copy was damaged. No key was unreadable everywhere, so `ebb recover` had nothing to give up.

**Causes.**

- The only sound rows were on a learner. The primary asked replicas, former holders and leavers, but no learner, and the record forgets one whose order is withdrawn.
- An old copy could catch up only through a stand-in that had left before it heard that its last entries were committed. It gave no such entry, though the plan of `ebb recover` counted on them.

**Fix.** Each request for rows also goes to four other members in turn, and one that answers is asked from then on. Having the map remember learners would have changed how stored commands replay.
A stand-in with uncommitted entries now asks the other holders how far its log is committed.

**Cost.** While a mend is stuck, 20 more small messages a second for each shard. With 1,000 members it takes up to a minute to reach the right one.

**Tests.** `a_copy_that_the_record_no_longer_names_helps_to_mend` and `a_former_holder_catches_up_from_a_stand_in_that_missed_its_last_commit` in `crates/replication/tests/damage.rs`. 5,000 seeds of `--lasting-damage` hold.
