# Three snapshots that lack only the last moment

**Open, and no fix is possible. Found by** independent tests of old disks, by models.

Ebb can't tell these two histories apart:

1. The power fails everywhere at time T. Every machine boots with a sound disk.
2. A shard's three disks are snapshotted at T. It acknowledges one more write, and the power fails before any other machine has stored word of that. The three boot from the snapshots.

Every disk then has the same bytes in both, and no memory is left. The first must go on with no person, by the promise of convergence. So the second goes on too, without its write.

Waiting for a fourth machine before each acknowledgement would only make it four snapshots, and a cluster of three has no fourth. Refusing after every power cut would break the first history.
The same holds for two snapshots beside a machine that a person gave up, and for a last log block that is spoilt on all three, which looks like a torn write.

What can be narrowed is how long other machines take to hear of a write, which is [about 2 s](../only-a-person-gives-up-a-replica.md#evidence).

**Test.** `three_disks_that_lack_only_the_last_moments_write_are_noticed`, which is ignored.
