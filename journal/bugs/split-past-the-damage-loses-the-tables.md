# `ebb recover` deleted every flushed key when the logs' damage lay before a split

**Found by** an independent test of the storage engine, by a model.

**How it showed.** Each member had one frame that was bad in its log and its mirror, each a different one, shortly before a split. No table was damaged.
`ebb recover` brought back the 300 recent keys, and gave up all 640 older ones.

**Cause.** A start took replicas up again at their manifests after the damage, but stopped at a split. So it used the parent's manifest, and split that again.
The halves had trimmed their shared tables within a second of the split, which deleted the ones that the parent's manifest named.

**Fix.** A start collects the manifests of the later sharding, and takes them and that sharding once every half of every shard that it holds has one. A split logs them all in one frame,
so that is at once if the frame is sound. If the damage hides the split, it is once each half has logged another. It costs nothing.

**Limit.** If the lost frame holds the split and some half has logged no manifest since, or it holds the removal of a replica, the split is still made again from the parent. That replica may then lack its tables.
It loses keys only if the same is true on every replica. Splitting some parents and taking up others would close this, and wasn't built.

**Tests.** `halves_that_have_trimmed_their_tables_keep_them_...` in `crates/storage/tests/storage/mirrors.rs`, and the script of this name.
Two tests there expected the new half's entries as a fragment. They now find them in its log, and as a fragment where the split is made again.

The limit has since been [removed](lost-split-frame-costs-keys.md).
