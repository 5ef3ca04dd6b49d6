# Deleted data kept counting while a copy was paused

**Found by** an independent test of storage and disks, by a model.

**How it showed.** Keys deleted from a shard with a paused copy gave no space back, so a full shard would refuse writes
until `ebb resume`.

**Cause.** A copy's source keeps its files unmerged, so that the copy can go on where it was.

**Fix.** A shard that is short of room and has deletions is merged all the same.

**Cost.** Such a shard's copy starts again if it is paused or broken.

**Test.** `a_shard_that_is_short_of_room_gives_back_what_is_deleted_while_a_copy_holds_its_files`.
