# Starting from a copy emptied shards in silence

**Found by** an independent test of the core and storage, by a model.

**How it showed.** A home was copied while shards moved. `ebb up --from-copy` exited 0 without 296 of 2,048 older keys.

**Cause.** It ran a recovery and ignored what that listed.

**Fix.** It makes a dry run, and holds the recovery to it. If a shard would start empty or lose keys to damage, it fails, and leaves the decision to `ebb recover`.

**What failed.** The first check looked only at shards with an active epoch. A copy's coordinators have no leader, so the dry run knows of none.

**Cost.** One more round of questions.

**Test.** The script `from_copy_empties_shards_in_silence`.
