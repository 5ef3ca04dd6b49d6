# An empty successor voided a forget

**Found by** an independent test of the operator's fixes, by a model.

**How it showed.** After a power cut, an empty machine joined under a forgotten name a second after the command. Every shard then waited for `ebb recover`. Eight seconds were enough to avoid it.

**Cause.** Any ready host of that name counted as the old one's return. Its agent started the member on an empty disk, which proves nothing, before the shards had gone on.

**Fix.** If a forgotten host joins without a member's volume, that member gets no pod and stays given up. The operator ends the hold once no shard names it, or if so much is given up that a forget can't be enough.
The member then starts empty, and catches up.

We didn't let a forget cover the empty disk instead. That disk soon takes writes, so the map, the quorum and the witness rule would each have to know which disk was given up.

**Cost.** One field in the operator's state, which 0.4.0 drops with no harm.

**A second join** that shows the folder ends the hold too, since that may be the old disk, mounted late. But the agent had made an empty folder by then, so a restart of it or of the orchestrator within those seconds
still led to `ebb recover`. Hosts are now told of the hold, and make no folder during it.

**Tests.** `a_forget_covers_a_member_until_its_host_shows_its_volume`, and the script `empty_successor_voids_a_forget`.
