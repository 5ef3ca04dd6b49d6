# Two kinds of trial of snapshots still take production's backup

**Found by** an independent test of the operator's fixes, by a model.

**How it showed.** A restore gave a drill's data, though every control machine was started with `--from-copy`. One trial had three of them, and the other a store that hosts filled later.

**Cause.** Snapshots keep their stamps and need no recovery. The flag disowns only the clusters that a lone control machine's store has while the command runs.

**Fix.** None yet. Each controller could note the flag, the leader disown once most have, and the store remember that for what it adopts later.

**Cost.** It is open.

**Tests.** The scripts `snapshot_of_three_controllers_takes_productions_backup` and `snapshot_with_a_lost_store_takes_productions_backup`, which are expected to fail.
