# Starting from a copy empties shards in silence

**Found by** an independent test of the core and storage, by a model.

**How it showed.** A home was copied while shards moved. `ebb up --from-copy` exited 0 without 296 of 2,048 older keys.

**Cause.** It ran a recovery and ignored what that listed.

**Fix.** It makes a dry run first, goes on only if every shard has a sound copy, and is held to what that showed.

**Cost.** Such a copy needs `ebb recover`.

**Test.** The script `from_copy_empties_shards_in_silence`.
