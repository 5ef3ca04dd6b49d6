# A cluster that was destroyed while it ran kept its ports

**Found by** an outside check of reused ports, by a model.

**How it showed.** All 8 ports of its gateways and endpoint still listened after 90 s, and with a narrow `--ports` the next cluster couldn't start.

**Cause.** A gateway let a cluster go only if it had seen it stopped. One that vanished in a single step looked like a lost store.

**Fix.** A gateway asks the orchestrator which of its unlisted clusters a person has destroyed. The store keeps that for good, so a gateway that was away learns it too.
An absent cluster is still served on.

**Cost.** One more query for each change, while a gateway serves a cluster that isn't listed.

**Test.** The script of this name.
