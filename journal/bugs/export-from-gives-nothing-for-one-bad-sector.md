# One bad sector ended an export from a folder

**Found by** an independent test of disks and storage, by a model.

**How it showed.** `ebb export --from` gave none of 512 keys, though a member would have started with all.

**Cause.** It copied every file with `fs::copy`, and ended a shard at its first bad block.

**Fix.** It stages only what a start reads, past bad sectors. It repairs copies of bad tables, goes on past holes and gaps, and fails only at the end.

**Cost.** Room in the temporary folder for each damaged table.

**Test.** `a_folder_is_read_through_parity_and_past_a_hole`, and the script of this name.
