# An idle shard lost every write after its next epoch, though none of its entries was damaged

**Found by** an independent test of recovery from damage, by a model.

**How it showed.** Each log had a different frame that was bad in its mirror too, with only a busy shard's entries. The pods had restarted since. `ebb recover` went on without 922 of 1,300 keys.

**Cause.** The search for fragments forgot every shard's log at a gap. An idle shard's next entry opened an epoch, so nothing showed which entry it followed, on any member.

**Fix.** The search keeps each shard's last committed entry across gaps and segments. Only a recovery replaces such an entry, so within its era the next index follows it, whatever the gap held.
This needs no new record, and so works on logs that are already written.

**Limit.** If no member logged the commit of an idle shard's last entry before its gap, the gap may have replaced that entry, and the next epoch isn't joined to it. Nor is an epoch that an earlier recovery opened.
That holds only for frames of earlier releases, since a manifest now comes before each epoch's first entry: see `hidden-split-loses-the-new-halfs-log`.

**Tests.** `an_epoch_that_opens_after_a_gap_...` in `crates/storage/src/disk/fragments.rs`, `an_idle_shard_is_recovered_past_gaps_...` in `crates/storage/tests/storage/gaps.rs`, and the script of this name.
