# `ebb recover` emptied shards whose source paused

Found by an independent test of upgrade and recovery, by a model.

**How it showed.** The command said that 18 shards would go on from one member's copy. That member paused for 3 s, the shards started again empty, and
its copies were then deleted.

**Cause.** The decision was one flag, `forced`. When the named member's session ended, the leader proposed another forced epoch, and with no live
holder it chose an empty one.

**Fix.** A proposal carries the decision: a source and a position. Only that source may lead, and it opens no epoch until its log holds that position.
A decision is void if the shard has gone on by itself meanwhile. The simulator now pauses and crashes sources during a recovery.

**Cost.** A shard whose source dies during a recovery needs the command again. The coordinators' log has two new steps, and a stored proposal a third
value where it had a `bool`. A forced proposal of an earlier release that is still pending opens no epoch.

**Tests.** `a_shard_waits_for_the_source_that_was_decided_on_and_never_starts_empty` and its neighbours in `crates/director/tests/model/recovery.rs`,
and the guard `RecoveryKeepsItsWord`.
