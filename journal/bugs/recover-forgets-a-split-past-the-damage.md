# With the quorum lost, `ebb recover` forgot a split that lay past the logs' damage

**Found by** an independent test of recovery from damage, by a model.

**How it showed.** Each log and its mirror were bad before a split, and the coordinators' logs were lost. The recovery listed 2 shards of 4, and went on without the new halves' 500 keys.

**Cause.** A restarted quorum learns of splits from the members' stores, and each had gone back to before this one.

**Fix.** A start that finds a later sharding past the damage splits its replicas again, as a member does that missed a split. Each half then joins its own fragments.
Those of a new half begin with the entries that the split repeated, and used to break at each change of epoch. Entries that are repeated in a row come from one log, so they are now joined.

**Cost.** No change of format. Such a start takes as much longer as the split does.

**Later.** If the damage hid the split itself, it was made again but durable only from the member's next sync, and a member that crashed before then forgot it. The old segments stay until that sync, so every start that has fragments now searches them
for a later sharding. Such a start reads its whole log. `a_split_past_the_damage_outlasts_...` in `crates/storage/tests/storage/gaps.rs` shows it.

**Tests.** `a_split_past_the_damage_is_made_again_for_good` and `that_fragment_spans_an_epoch_...` in `crates/storage/tests/storage/mirrors.rs`, and the script of this name.

[Manifest files](../manifest-files.md) have since replaced this fix, and those tests have new names.
