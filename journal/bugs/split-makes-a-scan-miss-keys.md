# A page that was read before a split was used after it

**Found by** an independent test of commands, by a model.

**How it showed.** A scan across a split ended with no error and lacked lasting keys.

**Cause.** A read from the disk is filed under its files and its question. A split changes neither, but it shortens the shard. So the old page ran on into the child, whose rows in memory the parent no longer had.

**Fix.** The shard's end is part of the question, for keys, rows, layers and the rows of a hole.

**Test.** `split_makes_a_scan_miss_keys` failed in its first cluster before, and passed in ten after. `pages_that_were_read_before_a_split_end_with_their_shard` needs no timing.

**Cost.** A page is read again after a split.
