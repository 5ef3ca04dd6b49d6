# An accepted shrink never ended, though the data fitted

**Found by** an independent test of the operator, by a model.

**How it showed.** A shrink that changed the zones' proportions stopped at 99% for good. Two zones stood at 85%, and a third at 48% lacked shards that they held.

**Cause.** Admission and placement disagreed in two ways. Admission took every replica to be free to move, while placement moved others aside only for a shard of
over twice the mean size. And admission poured bytes like a liquid, while shards move whole, so a member can have room left that no shard fits.

**Fix.** Placement makes way for any vacant replica, repairs included, by moving replicas from a site that could take it to sites that have room. Admission counts on
only as much of a member's or a disk's room as whole shards are sure to fill (`Grain::fills`).

**Cost.** With shards of over 5% of a volume, some requests near 80% are now refused, and a few of those would have fitted.

**What failed.** Making way only once a site was at 85%. A receiver's own sizes differ a little from the leader's, so it refused the last shard, and the script still
failed now and then. Placement now works within 80% first, and uses the rest only for what doesn't fit. `status` calls such a refusal a lack of room, and no longer blames the disk.

The first rule for admission also refused a like-for-like replacement with few, uneven shards, as an independent test of the fix found. Nothing needs packing where a member has
room for all the data, or takes over what one leaver holds (`like_for_like_replacement_is_refused`).

**What is left.** Admission treats a shard of over twice the mean size as if the others could always make way for it. Several such shards, each a large part of a
volume, could still leave a drain waiting. The dry run warns of that, since it asks the real placement.
`a_shrink_with_several_outsized_shards_is_admitted_though_they_do_not_fit` is expected to fail.

**Tests.** `every_shrink_that_is_admitted_finds_room_for_every_shard` tries 3,000 layouts at the smallest volumes that are admitted. It also checks the margin. And the script of this name.
