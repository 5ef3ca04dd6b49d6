# A paused move creeps when its shard's replicas restart

**Found by** the audit, in the story `resume` of seed 7915.

**How it showed.** Every pod was deleted during `ebb pause`, and 78,643 more bytes moved, which is a tenth of a second at the `drainRate`. In a script, 3 restarts of 12 did that. Nothing was lost or destroyed.

**One cause,** by the code. A pause holds the copies of a settled shard, so that repairs go on. A restart begins a new epoch, and a shard whose epoch is changing isn't settled, though all three of its replicas are full.

**Open.** We held the copies also while the proposed epoch had the same three full replicas, on the same disks, as the active one. The script still failed 2 runs of 3, with 157,286 and 1,756,363 bytes, at a load of 240. So we took that out.

**The other cause,** from a build that logged each record of the shard. At a load of about 250, 4 of 12 restarts began with an epoch of two replicas, without db-3. The shard was really short of a copy,
for 0.4 to 1.0 s each time and 2.4 s in all. That is about what the 1,625,292 bytes of that run need at the `drainRate`. In the other eight restarts it was unsettled for 0.24 s at most.
The copy was no repair, though. Its receiver was in the zone of db-2, which had stayed, so it could never have taken db-3's place.

**Weighed, and not built.**

| Option | What stands against it |
|---|---|
| Hold a copy whose receiver's zone has a full replica | The members decide what a pause holds, and aren't told every peer's zone. That needs a change of a message, which 0.6.0 must read |
| Hold a copy whose receiver isn't in the epoch | Some repairs go to learners, such as a former replica that is short of disk. A pause would then hold those |
| Let a pause hold a short shard's copies for a few seconds | It delays every real repair by as much |

The first is the right rule, for the next format. Even with it the script fails when db-2 is the late one, since the copy is then a repair, which [a pause doesn't hold](../../docs/runbook.md).

**Test.** `paused_move_creeps_at_a_restart`, which is expected to fail.
