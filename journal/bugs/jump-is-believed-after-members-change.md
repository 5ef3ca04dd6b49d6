# A jump is believed after the members change

Found by an independent test of other tests' leads, by a model.

- **How it showed.** After a shard's members were replaced, a jump of an hour ended 100 of 100 new keys with ten minutes to live.
- **Cause.** A shard with no deadline logged no clock, so its record named only members that had left. That passed for a restart of all.
- **Fix.** A shard that has a record logs another whenever its machines or its offset change.
- **Test.** The script, and `a_record_is_due_once_a_replica_restarts_or_is_replaced`.
- **Cost.** One entry for each such change. These shards also read their clock at each heartbeat.
