# A gateway kept dialling a path that passed handshakes and nothing more

**Found by** a model, in the code, while it wrote [the rule for dead links](../dead-links.md).

**How it showed.** Requests for that member's shards failed for as long as the fault lasted.

**Cause.** Only a dial that failed or was slow led to a detour.

**Fix.** After it gives up a silent link, a gateway dials the member and asks for its map. If the dial works and no answer comes in 3 s, requests go through another member until one does.
A paused member fails the dial, and so starts no detour.

**Rejected.** A detour that ends by a timer would fail requests again each time.

**Cost.** A map is sent for each link that is given up.

**Test.** `a_path_that_passes_only_handshakes_is_gone_round` in `gateway`, on real sockets with mock members.
