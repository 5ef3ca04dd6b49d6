# A proof vouched for files that nothing had read

Found by reading the storage engine, by a model.

**How it could show.** A proof checked only that tables and log segments existed. The scrub may be a week behind, so a volume could be deleted while the copies that stayed had bad blocks.

**Fix.** A replica reads its tables and segments back from the device before it vouches. That may outlast a proof, which is tried again, so what has passed counts until no proof has come for 30 s.
A bad table is then a hole, and the removal waits for the mend, in which the leaver's copy helps. A bad segment's entries are written again first.

Two more leads of the kind:

- A last copy's table that was missing or unreadable failed every copy, so the shard stayed on one disk. It is now sent with zeros for what can't be read, and is a hole at the receiver too.
- The scrub has read the log since [passing-read-errors.md](passing-read-errors.md).

**Cost.** A removal reads all three replicas of the leavers' shards once, and its first proof takes at least 200 ms longer.

**Tests.** The two whose names begin with `a_proof_` in `crates/storage/tests/storage/damage.rs`, and `a_tree_with_a_missing_table_is_copied_with_that_hole` in `holes.rs` beside it.
