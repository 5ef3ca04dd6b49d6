# An endpoint that was cut off ran `EXEC` unwatched

**Found by** a model's independent test of partitions.

**How it showed.** The control machine had been cut off from the hosts for over a minute. A watcher's gateway was killed, and ioredis went back to the endpoint. Its `EXEC` passed the check there, and ran when the partition healed.

**Cause.** Holders were chosen from the ranking for clients, from which a gateway drops those that fail its probes or refuse its dials. So the endpoint's quorum was of nobody, and after a minute it forgot the real holders.

**Fix.** Holders have a ranking of their own. A failed probe takes a gateway out of it only if the coordinators have its member down too, and a refused dial never does.
Freezing the ranking while a gateway is cut off would have missed one that reaches the members but not their gateways.

**Cost.** If two holders are killed together, `WATCH` and first transactions fail until one is back or the map has dropped it, which takes about 3 s. An inquiry dials them again for 0.9 s, since they may be restarting. Without the coordinators, dead holders aren't replaced.

**Tests.** The script of this name, `a_failed_probe_ends_a_holder_only_if_its_member_is_down` and `a_gateway_whose_dials_are_refused_shrinks_no_quorum`.
