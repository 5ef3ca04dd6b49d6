# Two leads about splits and old tables

Both came from an independent test of the core, by a model, which had no time to try them.

**A shared spill file is replayed whole to each half of a split.** It is, and that is harmless. The sibling's rows reach the memtable, and a copy may carry
them on, but no read asks for their keys, a scan stops at the shard's end, and flushes and merges drop them. `DBSIZE` counted them, so they are now [kept out](dbsize-doubles-after-a-split.md).
`rows_of_a_sibling_that_a_shared_spill_file_brings_are_never_seen` follows them through a copy and a further split.

**Tables from 02cd9fd record no last entry.** An upgrade knows the last entry of a shard's newest run only. So a replica with a bad older run offered no layer at all, though one that claims to begin at the next
known entry is true. It now offers that, and is mended from any replica that can read its own old runs at that place.

Where every replica has a bad old run at the same key, the mend still waits. Nothing stored says which of two replicas' runs is the newer, so the same bytes fit histories with different last values. Those keys
give an error, and `ebb recover` keeps each that a lookup finds on any replica. It ends once merges have replaced the old runs. Both cases are tests in `crates/storage/src/disk/layers.rs`, the second expected to fail.
