# After a salvage, one lost disk lost acknowledged writes

Found by an independent test of disk faults, by a model. The fix for blocks that are bad on every replica caused it.

**How it showed.** `ebb recover` gave up a bad block, the shard took ten writes, and the source's disk was lost before it had been copied. None of the ten read back.

**Cause.** The recovery's epoch took writes with two stand-ins. A stand-in's log is of use only with a tree that connects to it, and a salvage starts a log that no other
tree meets. Any recovery from a last copy had the same gap.

The simulator checks this very rule, but stopped watching logs for the rest of a run at its first `ebb recover`.

**Fix.** The map notes each shard that a recovery decides on, until it has an epoch of three. Until then only members with trees join its epochs. With fewer than three
it serves reads, and others join once they have a copy. If its home has no live member in a zone, another member is given the copy.

**Cost.** A recovered shard that has fewer than three trees takes no writes until it has been copied, where it took them at once. It needs room for those copies. The map
has one more field, and earlier maps are read as they are.

**What is left.** If the source of a salvage is lost before its first copy is in, the shard waits for another `ebb recover`, which goes on from the old trees. No
acknowledged write is lost by that, and `status` [names the command](two-primaries-take-turns.md).

**Tests.** `a_recovered_shard_takes_no_writes_until_three_zones_have_its_tree` in the director's model, and `regressions/loss/salvage_leaves_one_copy.py`.
