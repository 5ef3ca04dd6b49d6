# `EXEC` ran unwatched at a local gateway that was told of no holders

**Found by** a model's independent test of the fix that gave [local gateways the cluster's holders](../watches-at-local-gateways.md).

**How it showed.** The hosts' gateways were frozen for 6 s, and a local gateway was replaced by one with an empty home. The `EXEC` of ioredis then overwrote another client's write.

**Cause.** Members drop silent gateways from the ranking. With an empty ranking a gateway was its own holder, and a new process knew of no earlier ranking to ask.

**Fix.** A local gateway is its own holder only beside members of 0.6.0. Otherwise an empty ranking is a quorum that isn't met. Limiting that to a minute would only have called for a longer freeze.

**Cost.** While no host's gateway runs, `WATCH` and first transactions fail at local gateways for as long as that lasts. A new process still knows no earlier ranking, so it misses a note if all three holders have just been replaced by other hosts' gateways.

**Tests.** The script of this name, and `a_local_gateway_that_is_told_of_no_holders_is_not_its_own`.
