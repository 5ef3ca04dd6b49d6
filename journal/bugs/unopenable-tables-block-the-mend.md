# Three different tables that couldn't be opened cost the shard

Found by an independent test of the database's core, by a model.

**How it showed.** On each replica, a bit flipped near the end of another table, or that table was removed. Nearly every key of the shard gave `ERR` for good.

**Cause.** A table was read only through its end and index, so a bit there cost all of its rows. And a run's last entry was stored in its own tables, so nothing said where the layer above a lost one began.

**Fix.** A suspect table whose blocks of rows are all sound is written again from them, with no other replica. A run's last entry is in the manifest.

**Cost.** The manifest has a third version. Of the runs that an earlier release wrote, only the newest has a known last entry, until they are merged.

**Tests.** `a_table_whose_rows_are_sound_is_written_again_from_them` and `a_tree_is_mended_from_one_whose_hole_spans_the_same_keys_in_another_run` in `crates/storage/tests/storage/holes.rs`, and the script of this name.
