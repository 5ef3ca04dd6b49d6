# Two leads about splits and old tables

Both came from an independent test of the core, by a model, which had no time to try them.

**A shared spill file is replayed whole to each half of a split.** It is, and that is harmless. The sibling's rows reach the memtable, and a copy may carry
them on, but no read asks for their keys, a scan stops at the shard's end, and flushes and merges drop them. `DBSIZE`, an estimate, counts them until then.
`rows_of_a_sibling_that_a_shared_spill_file_brings_are_never_seen` follows them through a copy and a further split.

**Tables from 02cd9fd record no last entry.** By the code this is so, and it is still open; no test shows it. An upgrade knows the last entry of a shard's newest
run only, and nothing stored gives the others'. So a replica offers no layer that ends at one of those. It matters only where every replica has a hole at
the same key: the mend may then wait, and those keys give an error, never a wrong value. It ends once merges have replaced the old runs.
