# A coordinator kept a connection whose bytes a proxy dropped

**Found by** a model, in the code, while it wrote [the rule for dead links](../dead-links.md).

**How it showed.** A coordinator never dialled again a peer that took its bytes and heard none, if that peer kept talking to it.

**Cause.** Each direction has its own connection. The proxy satisfied the kernel, and messages from the other direction satisfied the coordinator.

**Fix.** The receiver sends a byte back on the same connection, at most once a second, while bytes arrive. The sender gives up after 5 s without one. Part of a message counts, so a slow snapshot isn't cut off.

**Cost.** A channel, so it waits for format 2.

**Test.** `a_coordinator_replaces_a_connection_that_leads_nowhere_though_the_other_direction_works` in `coordinator`, with a mock voter.
