# A zone or an endpoint that was cut off kept its clients

**Found by** a model's independent test of partitions.

**How it showed.** A zone of two hosts lost the other four zones, but not its clients. Their requests failed until the partition ended. And an endpoint that had lost the hosts named itself to new clients, of which 2 in 30 stayed there.

**Cause.** A gateway took itself for isolated only if no other was in the same trouble, so that a deletion of every pod would move nobody. Two hosts of one zone vouched for each other. The endpoint had no such rule at all, and left every gateway that it couldn't reach out of its maps.

**Fix.** A gateway counts the zones of those in the same trouble. It is on the wrong side if they are a minority, are too few for a write, and some gateway beyond them is silent or ready. A host's gateway then hands its clients over, to none that has said that it is no better. The endpoint keeps naming the gateways that it last knew.

A refused connection shows that the path works and the process is dead. So the survivors of a crash of most zones keep their clients, and their requests wait as before.

**Cost.** Machines that lose power are silent too. If most zones do, the clients of the rest get errors while they look for another gateway, where their requests used to wait. No write could have succeeded. A partition whose firewall resets connections still passes for a crash, unless a host is alone.
In `zone_behind_a_resetting_firewall_keeps_its_clients`, which is expected to fail, none of three libraries wrote again within 70 s.

**Tests.** In `cut_off_zone_keeps_its_clients`, node-redis, redis-py and ioredis wrote again after 15, 19 and 27 s, and as soon with two zones cut off together. `cut_off_endpoint_keeps_new_clients` and
`clients_are_sent_away_only_from_a_minority_of_zones_and_to_gateways_that_may_be_alive`.
