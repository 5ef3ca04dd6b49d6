# Deleted data kept counting while a copy was paused

**Found by** an independent test of storage and disks, by a model.

**How it showed.** Keys deleted from a shard with a paused copy gave no space back, so a full shard would refuse writes
until `ebb resume`.

**Cause.** A copy's source keeps its files unmerged, so that the copy can go on where it was.

**Fix.** A shard that refuses writes and has deletions is merged all the same.

**What failed.** Doing that for every shard past 90%. Copies of those no longer went on where they were, which an older test of copies caught.

**Cost.** Such a shard's copy starts again if it is paused or broken.

**Test.** `a_full_shard_gives_back_what_is_deleted_while_a_copy_holds_its_files`.
