# `ebb recover` left out a shard that was about to be stuck

**Found by** the simulator: seed 74000462, and 2065 of `--wipes`, at c94dfd8.

**How it showed.** Just after a member or a leader had come or gone, the command recovered the other shards, or said that none needed it. The shard stayed down.

**Cause.** A shard is at an impasse only once its new primary has given up on the witnesses, and each new proposal starts that over.

**Fix.** The leader also says whether any shard neither serves nor is at an impasse, and the command and its dry run wait up to 5 s for that to end.

**Cost.** Those 5 s, while members flap.

**Test.** The director's `settling` test of the leader's answer. The simulator's person follows the same rule, and both seeds hold.
