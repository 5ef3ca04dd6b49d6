# One bit on each replica still cost keys if the bits were in different tables

Found by an independent test of the fix for damaged tables, by a model.

**How it showed.** One replica had a flipped bit in its oldest table, and the others in two small, newer ones. Every block was sound on two disks, but the mend never ended.

**Cause.** A mend needed one replica that could give a whole page of rows at the hole. A bad block of a small run spans much of the shard, so its replica could give none.

**Fix.** Each table now says which entry its run ends with. A replica that has no whole page gives the layers above and below its bad runs, and the primary stacks layers from any replicas until
they cover every entry. Mending key by key wouldn't do: nothing lists a bad block's keys, so a key that is bad everywhere would have become nil.

**Cost.** The entry is now [in the manifest](unopenable-tables-block-the-mend.md). The peers have one more message.

**Left open.** An older run of an earlier release doesn't say where it ends, so no layer starts or ends there. If bad blocks on all replicas overlap both in
keys and in entries, a key may be bad on all, and the hole stays. The simulator's store has no runs, so it doesn't reach this code.
`two_different_bad_runs_of_an_earlier_release_mend_each_other` in `crates/storage/src/disk/layers.rs` is expected to fail.

**Tests.** `a_tree_is_mended_from_one_whose_hole_spans_the_same_keys_in_another_run` in `crates/storage/tests/storage/holes.rs`, and `regressions/loss/holes_in_different_tables.py`.
