# A bad index beside one bad block hid a table's sound rows

**Found by** an independent test of the storage engine, by a model, from reading.

**How it showed.** A table was cut short, or lost a sector where its rows meet its index. Every key in it then got an error, and on a last copy `ebb recover` deleted them all.

**Cause.** Rows were read only through the index, and a rebuild needs every row.

**Fix.** The check of a suspect table walks its blocks from the start, and keeps that list in memory in place of the index. Reads, mends and salvages use it.
A file whose rows are all sound but aren't those that the log counts gets no such list, since it may be another table.

**Since then.** The walk ends at the first bad header. It can't look for the next, since a value may hold bytes that pass for a block. So a bad header
beside a bad index still hid the later rows. [Parity](../table-format.md) now repairs both before any walk.

**Cost.** A third reading of such a table at each check.

**Tests.** `a_table_with_a_bad_index_and_a_bad_block_loses_only_that_block` and `a_table_that_was_swapped_for_another_gives_none_of_that_ones_rows`.
