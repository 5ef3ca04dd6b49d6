# In 3 zones, a slow member in each of two zones stops the writes of a shard that they share

**Found by** an independent test of the fixes for slow links, by a model. Earlier releases have it too.

**How it showed.** Of nine members, two in different zones had their packets held for 900 ms. Writes stalled for 30 to 42 s in 3 runs of 5, on a busy machine. One
shard still had both as replicas, though each had sound mates. Nothing was lost.

**Likely cause, from reading only.** A member that is merely late may not cost a shard its second full copy, so only one of the two can be left out. The other must
stay until a third copy is made, and that copy may itself cross a slow link. Also, trips are remembered by zone, so a sound mate whose last trip was to the other slow
member passes for slow.

**Fixed.** See [grey failures](../grey-failures.md#round-trips-of-seconds). Leaving both out was rejected, since the shard would take writes with one full copy.

**Test.** The script of this name.
