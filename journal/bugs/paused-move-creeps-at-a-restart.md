# A paused move creeps when its shard's replicas restart

**Found by** the audit, in the story `resume` of seed 7915.

**How it showed.** Every pod was deleted during `ebb pause`, and 78,643 more bytes moved, which is a tenth of a second at the `drainRate`. In a script, 3 restarts of 12 did that. Nothing was lost or destroyed.

**Likely cause,** by the code. A pause holds the copies of a settled shard, so that repairs go on. A restart begins a new epoch, and a shard whose epoch is changing isn't settled, though all three of its replicas are full.

**Open.** We held the copies also while the proposed epoch had the same three full replicas, on the same disks, as the active one. The script still failed 2 runs of 3, with 157,286 and 1,756,363 bytes, at a load of 240. So we took that out.
Our guess is that a member that starts late is left out of the first proposal. The shard is then really short of a copy, and the move counts as its repair. We didn't read the epochs of those runs.

**Test.** `paused_move_creeps_at_a_restart`, which is expected to fail.
