# An old retirement could replay as a refusal

Found by reading, in an independent test by a model. It was never seen on real processes.

**Cause.** In a cluster whose quorum was once restarted, b02935d retired a member if the shards that it held were whole, and 02cd9fd only if all are.
If another shard lost a replica between a proof and its commit, a later build refuses that entry as it replays it, and then refuses to forget the
member. A coordinator whose snapshot is past the entry would disagree with one that replays it.

**Fix.** Entries don't say which build wrote them, so neither meaning can serve both. The refusal is on the safe side, and stays. But in such a
cluster `Forget` now also takes a drained leaver. The operator sends it only once the volume is gone, so every replay ends in the same state.

**Test.** `after_a_restart_no_member_retires_while_any_shard_is_short_of_replicas` in `crates/director/src/map/recovery.rs`.
