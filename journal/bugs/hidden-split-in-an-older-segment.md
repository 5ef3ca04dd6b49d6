# With the split's frame bad in an older segment, `ebb recover` still lost the new half

**Found by** an independent test of the fix for `hidden-split-loses-the-new-halfs-log`, by a model.

**How it showed.** The frame of a split was bad in the log and the mirror of each member, and the log had begun a new segment since. `ebb recover` started the new half again empty.
That lost 140 keys from before the split and 148 later ones, each sound in its own frame on all three disks.

**Cause.** A start learned which epochs a half shares with its parent only as it replayed frames past damage. A sound newest segment needs no such replay, so the half inherited nothing, and its log was cut at its first entry.

**Fix.** A start that lacks entries now learns this from all segments. An epoch counts as shared only if the parent logged it under a sharding from before the split, with no gap since the record that showed that sharding.
This replaces the earlier way. The start still counts as damaged if the half inherits all that it lacks, so it logs those entries under the half's id.

**Cost.** No change of format. A start that lacks entries, in a cluster that has split, reads its log once more. Other starts read no more than before.

**Limit.** The parent's copies must still be in the log. Once the parent has been flushed and their segments have gone, the lost frame was that member's only copy of the half's unflushed entries.

**Tests.** The three with `in_an_older_segment` in `crates/storage/tests/storage/gaps.rs`, and the script `hidden_split_in_an_older_segment`.
