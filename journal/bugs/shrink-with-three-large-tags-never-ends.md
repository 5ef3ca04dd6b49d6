# A shrink with three very large shards never ends

**Found by** an independent test of the known bugs, by a model.

**How it showed.** A shrink that no placement could satisfy was accepted, and moved nothing.

**Cause.** Admission took no shard for more than twice the mean.

**Fix.** It also counts, for each outsized shard, the places that the zones have for shards of that size. The test of this in the director used a model of admission, and is replaced by one of the real thing.

**Cost.** None. A member reports only its largest shard, so one that shares all its members with larger ones is still missed.

**Test.** `a_shrink_is_refused_if_no_member_has_room_for_two_outsized_shards`, and the script `shrink_with_three_large_tags_never_ends`.
