# The test of a watch through an upgrade failed now and then

**Found by** CI, where `a_watch_outlasts_its_gateway` failed once.

**How it showed.** `EXEC` aborted, though nobody had written the watched key.

**Cause.** The test took its watches as soon as the cluster had converged. A shard's first primary isn't always the planned one, and the lead then moves a moment later. That ends a watch, as the manual says.
We made 40 such clusters on a crowded machine, with no upgrade, and watched five keys in each. In one, two shards went to a second epoch and another primary, and three transactions aborted. The other 39 had no move and no abort.
Then we ran the old test 50 times, and printed the epochs. Shards had changed theirs in three runs. It failed in just the one in which the watched key's had.

**Fix.** The test has three shards, and waits until each member leads one. It also checks the reply to `WATCH`. What it demands of both transactions is unchanged. It passed 50 of 50 runs beside the old one.

**Not chosen.** `converged` could wait for the primaries. But they may move at any time, so a client has to retry anyway.

**Cost.** None to the product.

**The same in the local gateway's tests.** Two of them each failed once, with nil from `EXEC`. Of 200 fresh clusters, 32% moved a primary just after they had converged.
One transaction aborted after a `WATCH` that was answered `OK`, and its key's shard had gone to a second epoch. Both tests now wait for the primaries too. A stalled member can still lose its shard,
so they start again after an abort if an epoch has changed, and fail if none has.
