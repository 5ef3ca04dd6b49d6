# A request that needed over 80 MiB from the disk never ended

**Found by** a model's independent test of the limits, and another of commands.

**How it showed.** A transaction asked for the lengths of 400 hashes of 500 KB. A script named 60 values of 7 MB in `KEYS`, and
only asked whether they exist. After 30 s each was told that the primary can't be reached.

**Cause.** What a request reads from the disk waits in memory until it runs. Past 80 MiB a member dropped it all, and the
request began again, for ever. A length read its whole collection, and all of `KEYS` were read ahead whole.

**Fix.** A request may begin again once, since a compaction can make it read its values twice. The second time it gets an
error that names the limit. A length needs only a collection's first 4 KiB. A rehearsal reads four of `KEYS` whole, and two
more for each value that the last run found. Of the others it reads the metadata, which brings short values into the cache.

**Cost.** A cold collection of over 4 KiB is read twice if a request asks for its length and then changes it. A script that
reads many large, cold `KEYS` takes a few more runs.

**Test.** `lengths_of_large_collections_never_come`, `cold_keys_give_a_script_no_new_time`,
`a_length_needs_only_the_start_of_its_collection` and `a_request_may_lose_its_reads_once`.
