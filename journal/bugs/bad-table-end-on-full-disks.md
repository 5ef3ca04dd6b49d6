# `ebb recover` deleted a table's sound rows if there had been no room to write it again

**Found by** a model, from reading the storage engine, and then shown on real processes.

**How it showed.** A bit flipped in a table's end on all three replicas, whose disks were nearly full. The dry run offered to delete every key in the table. Once a person had made room,
the command came before the table's next check, and deleted 256 of 256 keys, each sound on three disks.

**Cause.** A check that couldn't write the table again reported all of it as bad, whatever the reason.

**Fix.** A table that still has every row reports no bad ranks, so `ebb recover` leaves it alone and no salvage is permitted to drop it. It is written again at the first check that finds room.

**Cost.** Its keys get an error until then, which is up to a minute after there is room. Such a table is read once more at each check.

**Tests.** `a_table_whose_rows_are_sound_offers_none_...` in `crates/storage/tests/storage/failing_disk.rs`, and the script of this name.
