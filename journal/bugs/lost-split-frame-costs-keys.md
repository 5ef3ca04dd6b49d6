# A split whose frame no file had could cost keys

**Found by** a review of the journal, by a model.

**How it showed.** The split's frame was bad in the log and its mirror, and the manifest file lacked it. In one test the new half lost all 40 of its entries. In another, a second shard had left in that frame,
and the start went back to the parent's tables, which the halves had long replaced.

**Cause.** A start believed a later sharding only once every half of every shard had logged a manifest. One idle or removed shard made it ignore all that the others had logged.

**Fix.** At the first later sharding past the gap, the replay splits the manifests that it has, as the lost split did, and goes on as usual. That replaces both the wait and the second split after the start.

**Cost.** None in formats or time.

**What is left.** Both cases are reasoned, and have no test. The first releases announced no epoch, so in their logs an epoch that opens just after such a gap joins only a committed entry.
And if the parent's segments have gone, the new half's unflushed entries were only in the lost frame.

**Tests.** `a_split_that_no_file_has_costs_no_entry` and `trimmed_halves_keep_their_tables_though_...`. A test in `mirrors.rs` expected a half that was removed after the split to come back. It now stays removed, as it does with a manifest file.

**A second look.** `three_disks.rs` asked only for no wrong value once the manifest files were gone. Asked for every sound entry, it failed on 1 of 900 seeds, of which a sixth lose those files.
Two members had lost their checkpoints too, so the new half had no log there, and wanted none of its parent's entries. Those were sound, as the parent's fragments.

A start now gives each half its part of its ancestors' fragments, for the epochs that they are known to share. That costs one more reading of a damaged log, in a cluster that has split.
`a_member_that_has_lost_every_manifest_gives_the_new_half_its_parents_entries` is its test.

**A third look.** Two other seeds of 1,200 still failed, 958 and 983, and had one cause. Neither left out an entry that was sound in a log. The missing ones were bad in all three logs and all three mirrors.
One member had flushed them, but that table's manifest was bad in its log and mirror too, and its manifest file was gone. The start set the table aside, and nothing could read it, not even `ebb export --from`.

That command now reads such tables, for the keys of which the folder has no other row. It exits 1 and says that keys may be old, as for any damaged log. A key whose shard's clock is lost is given without its deadline.
`a_table_is_read_though_every_copy_of_its_manifest_is_lost` is its test.

`every_entry_that_is_sound_on_any_disk_is_recovered` now demands every entry that is sound in some log, with no manifest file too. That held on 1,200 seeds in which every damaged run lost those files.

**A fourth look.** `ebb recover` didn't use such a table. Only the manifest said which entries a table covers. The same file is left by the shard's last flush, and by a flush of a copy that was discarded or passed over
just before the crash. Using it as the first would, in the second case, serve overwritten or deleted values as current.
From format 3, [a table names its entries](../tables-that-name-their-entries.md), which tells the two apart. `every_sound_entry_is_recovered_with_no_manifest_file` runs those seeds, and passes.
