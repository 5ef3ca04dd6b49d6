# A growth sometimes copied shards to members that were giving shards away

**Found by** the project's own test of copies after a split, which once saw 3.2% more bytes moved than the new members held.

**How it showed.** Five members grew to ten, and two of the old five each received a shard. Nothing was at risk.

**Cause.** While it evened members out, placement could take a member a little under its quota, and then make that up with a copy from another. Whether it did
depended on the shards' estimated sizes: it happened in 21 of 1,000 layouts like the test's.

**Fix.** A member that has given up a replica in a plan takes none in that plan's levelling.

**Cost.** None was seen.

**Test.** `a_growth_copies_nothing_to_members_that_give_data_away`. The test that found it is unchanged.
