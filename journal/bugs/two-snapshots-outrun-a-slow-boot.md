# Two snapshots went on without a third replica that was slow to boot

Found by an independent test of the known bugs, by a model.

**How it showed.** After a power cut, two replicas booted from snapshots and the sound third came 40 s later. All 30 keys kept their older values.

**Cause.** The third was passed over once it counted as lost, which took 15 s.

**Fix.** That timer is gone. [Only a person](../only-a-person-gives-up-a-replica.md) gives up a replica.

**Cost.** A machine that never boots stops its shards until `ebb forget`.

**Tests.** `two_old_disks_wait_for_the_third_however_long_it_is_away`, and the script of this name.
