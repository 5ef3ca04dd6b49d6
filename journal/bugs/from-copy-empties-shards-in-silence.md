# Starting from a copy empties shards in silence

Open. **Found by** an independent test of the core and storage, by a model.

**How it showed.** A home was copied while shards moved. `ebb up --from-copy` exited 0 without 296 of 2,048 older keys.

**Cause.** It ran a recovery and ignored what that listed.

**What failed.** A dry run first, which refused any shard with holes, or with an active epoch and no entry. The script still lost its 296 keys, so the dry run describes those shards otherwise. That is the next thing to look at.

**Test.** The script `from_copy_empties_shards_in_silence`.
