# A relieved member kept an emptied one out

**Found by** a model's independent test of [leaving starved hosts](../hosts-that-cannot-keep-up.md). No release had it.

**How it showed.** On ten hosts, one member was short of processors for 4 s, so others led its shards. Another member had a slow disk, was emptied, and became sound again.
It still had no shard 91 s later. Before members were relieved of their primaries, it was back after 33 s.

**Cause.** A shard counted as unfinished unless its planned primary led it. So the relieved member's shards were unfinished for five minutes after its last starvation.
An emptied member's trial waits until no shard is unfinished. So do the balancing of hot shards and the levelling of sizes, by the code.

**Fix.** A shard whose planned primary is relieved is at rest under another. The end of the relief has the leader look at those shards again.

**Cost.** Balancing goes by the planned primaries, so it doesn't see the share that the relieved member has passed to others.

**Tests.** `an_emptied_member_is_tried_and_filled_while_another_is_relieved`, and `outage/starved_member_keeps_an_emptied_one_out`.
