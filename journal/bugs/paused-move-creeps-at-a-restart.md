# A paused move creeps when its shard's replicas restart

**Found by** the audit, in the story `resume` of seed 7915.

**How it showed.** Every pod was deleted during `ebb pause`, and 78,643 more bytes moved, which is a tenth of a second at the `drainRate`. In a script, 3 restarts of 12 did that. Nothing was lost or destroyed.

**Cause,** by the code. A pause holds the copies of a settled shard, so that repairs go on. A restart begins a new epoch, and a shard whose epoch is changing isn't settled, though all three of its replicas are full.

**Open.** The pause should also hold while the proposed epoch has the same three full replicas as the active one.

**Test.** `paused_move_creeps_at_a_restart`, which is expected to fail.
