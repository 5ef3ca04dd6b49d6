# A shrink with five large tags never ends

**Found by** an independent test of the operator's fixes, by a model.

**How it showed.** It was accepted, and then waited for room.

**Cause.** Each member reports only its largest shard.

**Fix.** None yet. Admission needs the sizes of all outsized shards.

**Cost.** It is open.

**Test.** The script `shrink_with_five_large_tags_never_ends`.
