# A shard that was recovered empty in two zones never took writes

**Found by** the simulator, at ee7cc04: seeds 72009623 and 72011136.

**How it showed.** In three zones, `ebb recover` starts the shards empty while one member is down. It returns with its old files, and copies to it arrive for ever
without making it a replica.

**Cause.** An epoch of two replicas commits nothing, so every copy of the shard stands at the entry that the recovery went on from. The member's log has that entry too,
so installing the copy kept the log, with the committed entries that the recovery had passed over. The primary could never connect to it. A recovery from an older
copy did the same.

**Fix.** A receiver whose log is from before the recovery, doesn't connect, and has commits past the copy sets its replica aside and starts with nothing.

**Cost.** One more pass of that copy.

**Test.** `a_copy_that_was_passed_over_catches_up_with_a_recovered_shard_that_can_commit_nothing` in the replication's stories fails without the fix. Both seeds hold.
