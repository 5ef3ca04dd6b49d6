# A copy of an idle shard never ended, and held a shrink

**Found by** the simulator (seeds 920008734, 920019140 and 920019174 of 689a3edf), which a model ran.

**How it showed.** A leaver didn't drain before the run ended, up to five minutes later. Every attempt at one copy failed with "the source is behind the primary".

**Cause.** A source ships files only if it has committed as far as the primary. The message with the last commit index was lost, and on an idle shard nothing repeats it. A call for a copy shared the index only with those that hadn't been sent it. [Comparisons](comparison-of-an-idle-shard-never-ends.md) had the same flaw.

**Fix.** With each call for a copy, the primary sends the commit index to its source again.

**Cost.** One empty append for each call.

**Tests.** `a_copy_of_an_idle_shard_ends_though_its_source_missed_word_of_the_last_commit`, which failed before the fix.
