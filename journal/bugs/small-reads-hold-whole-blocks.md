# A small reply took a member to 630 MiB

Found by an independent test of stress and guards, by a model.

**How it showed.** A `SCAN`, or an `MGET` of small keys, took about 4 MiB for each key where small values lay between large ones.

**Cause.** Keys and values were slices of their table's block, and a block ended only after the large value.

**Fix.** Keys and small values are copied out of their block, for reads, scans, receipts, mends and merges alike. A value of 64 KiB or more
gets a block of its own, so its neighbours are read without it. A page of a scan ends after 32 MiB of rows.

**Cost.** One small copy for each row read from a table. Tables keep their format.

**Tests.** `what_is_read_keeps_no_large_neighbour_in_memory` in `crates/storage/tests/storage/space.rs`, and `regressions/outage/small_reads_hold_whole_blocks.py`.
