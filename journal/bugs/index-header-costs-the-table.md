# One bit in the index's first header cost a whole table

**Found by** an independent test of the storage engine, by a model.

**How it showed.** With that bit flipped on the last copy, `ebb recover` deleted 57 of 256 keys whose rows were sound.

**Cause.** A rebuild learned where the rows end only from the header after them.

**Fix.** It also stops where the table's contents say that they end. The count of rows wouldn't do, since it leaves out receipts.

**Cost.** None.

**Tests.** `a_table_whose_rows_are_sound_is_written_again_from_them`, and the script of this name.
