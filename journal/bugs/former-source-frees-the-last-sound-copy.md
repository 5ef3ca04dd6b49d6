# A former source freed the last sound copy

**Found by** an independent test of the fixes of storage, by a model.

**How it showed.** A member that had once been a repair's source returned beside three damaged replicas, and freed its copy with no reading back. A recovery then deleted the key.

**Cause.** A move's source is spared the reading back, since its receiver has just checked every byte. That exception never ended.

**Fix.** It ends once the shard has settled with the source still among its replicas. That alone missed a source that was cut off in mid-copy (`cut_off_source_frees_the_last_sound_copy`), so it also ends with any epoch whose proposal the source didn't see.

**Cost.** None.

**Tests.** The script `former_source_frees_the_last_sound_copy`.
