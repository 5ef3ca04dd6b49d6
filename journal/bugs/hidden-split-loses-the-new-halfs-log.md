# With the split's frame bad, `ebb recover` lost writes that were sound on every disk

**Found by** an independent test of the fix for `split-past-the-damage-loses-the-tables`, by a model. The second cause came up in the search for more of its kind.

**How it showed.** The frame of a split was bad in the log and the mirror of each member. `ebb recover` lost the new half's 150 unflushed keys from before the split, and its 148 later ones.
If nothing had been flushed, it lost all 300 later keys of both halves.

**Causes.**

1. The new half's earlier entries were logged under its own id only in that frame. A start that took up the half's later manifest didn't look at the parent's copies, and cut the half's log at its last flush.
2. Each half's first entry opens an epoch. With no manifest after the lost frame, nothing showed which entry it followed, or that there had been a split.

**Fix.**

1. A start gives such a half its part of its ancestors' entries, in its log or as fragments, and logs those of its log again in its first frame. It takes only epochs that the ancestor is known to have had before the split,
   since the halves' later entries can have the same positions.
2. An epoch's first entry has the replica's manifest before it, in the same frame. This also closes the limit of `idle-shard-loses-its-fragments`.

**Cost.** No change of format. Each replica logs one more manifest for each change of epoch, with no sync of its own. A start that finds a new half short of entries reads its log once more. See also `hidden-split-in-an-older-segment`.

**Limit.** Frames that an earlier release wrote have no such manifest, so the second cause holds for them until their shards are flushed. A member on which some half has logged nothing since the lost frame makes the split again,
and its new half gets no fragments from the parent. The new half also stops at an epoch before the split whose first frame is lost, unless a manifest follows that frame.

**Tests.** In `crates/storage/tests/storage/gaps.rs`, `a_split_whose_frame_is_lost_costs_no_entry` and the three after it, and the scripts `hidden_split_loses_the_new_halfs_log` and `hidden_split_before_any_flush`.
`halves_that_have_trimmed_their_tables_...` in `mirrors.rs` had left out the entries after the flush, and now requires each half's exact end.
Two tests there showed epochs that couldn't be joined. They now expect them joined, and their old cases are in `crates/storage/src/disk/fragments.rs`, on logs as earlier releases wrote them.
