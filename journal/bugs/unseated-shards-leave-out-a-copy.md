# A recovered shard's third copy is no witness until the coordinators are seated

**Found by** an independent test of the fixes to `ebb recover`, by a model. Those fixes caused it. **It is open.**

**How it showed.** After a recovery that left too few members for the seats, two zones lost their disks. Five of 12 shards needed `ebb recover` again, which lost nothing.

**Cause.** Writes are [held back](recovery-writes-under-one-coordinator.md) by an epoch of two replicas.

**A fix to try.** Seat three coordinators in three zones at once, whenever the spec's set can't be had. That would leave only the moments in which the operator is
away, and end the wait for a person. It needs the guarantee on `coordinatorZones` to be thought through, since writes would then go on under fewer.

**Test.** The script of this name, which is expected to fail.
