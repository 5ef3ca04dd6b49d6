# Two old disks after a reboot outvoted the replica that was merely away

Known from the project's own records, where it had been written down as a limit.

**How it showed.** Two replicas of a shard came back on old disks, on hosts that had rebooted, before the third. The shard went on from them, and the third's later
writes were thrown away.

**Cause.** Two witnesses were enough, though with no marks nothing shows that either is current.

**Fix.** While no witness has a mark, the new primary also waits for the third replica, until it answers or a person gives it up. `ebb forget` does that: the
operator tells the coordinators whose hosts are gone. So does `ebb recover --give-up`. `status` names both. Either way the third's volume is set aside if it returns.

**Attempts that failed.**

- Waiting only until the coordinators give the third up for lost, after 15 s to 5 minutes. That put the loss off by as long.
- Having the coordinators record how far each volume has got, which we only thought through. The record trails the acknowledgements, so a disk that reaches it may still
  lack the last ones. The script stops the replicas right after its writes, inside that gap. Closing it needs a fourth sync before each acknowledgement, on a
  coordinator, and healthy shards would no longer serve without them.

Two current disks beside a dead third are, bit for bit, what two old ones look like. So no rule can both go on unaided and never lose a write.

**Cost.** If a member doesn't return from a power cut that also hit its shards' other two replicas, those shards serve nothing until a person acts. They went on in about a
second in 02cd9fd. Nothing changes when one replica has stayed up or has its mark, as after the deletion of every pod, or when the third returns with an empty disk.
The map has one more field, and Raft logs one more kind of change.

**What is left.** [Two old disks beside an empty one](two-old-disks-beside-an-empty-one.md). And that wait: `two_current_disks_wait_for_a_third_that_does_not_return_from_a_power_cut` is expected to fail.

**Would marks that survive a reboot end the wait?** Not safely. One that isn't synced before each acknowledgement trails it, and so can't show that a disk is current. One that is needs a second
disk in each host and a second sync in each write, and a snapshot of the whole machine takes it back along with the volume.

**Tests.** `crates/director/tests/model/reboots.rs`, `after_a_reboot_two_replicas_...` in `crates/cli/tests/old_disks.rs`, the simulator's `TwoOldWitnesses`, and
`regressions/loss/two_old_disks_after_a_reboot.py`.
