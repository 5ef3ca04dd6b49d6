# A comparison of an idle shard never ended, and held a shrink

**Found by** the simulator (seed 910009887 of 6f9c3e53), which a model ran.

**How it showed.** Every proof was refused for a minute, until the run ended, because "the replicas are still being compared".

**Cause.** A follower makes its digest when it commits the marker. The message with that commit index was lost, and on an idle shard nothing repeats it.

**Fix.** A follower that answers `Pending` is sent the commit index again.

**Cost.** One empty append for each such answer.

**Tests.** `a_comparison_of_an_idle_shard_ends_though_word_of_its_commit_is_lost`, which failed before the fix.
