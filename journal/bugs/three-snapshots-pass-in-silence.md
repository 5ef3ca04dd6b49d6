# Three snapshots undid what was written while the coordinators were down

Found by an independent test of the known bugs, by a model.

**How it showed.** 20 of 20 keys were stale, and `status` said safe.

**Cause.** A disk from before the epoch counted towards the three. And with no leader, nobody else knew how far the shard had got.

**Fix.** Such a disk is no witness, and [neighbours keep each shard's commits](../only-a-person-gives-up-a-replica.md#evidence).

**Cost.** Under writes, four small messages and one sync a second for each member.

**Tests.** `old_disks_cannot_hide_behind_a_record_that_the_coordinators_were_not_there_to_keep`, and the script of this name.
