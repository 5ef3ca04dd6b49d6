# Absent keepers stopped a local gateway

Found by a model's independent test of [the rule for credentials' clocks](../credentials-and-clocks.md), which had caused it. After a power cut, another cluster's hosts stayed off, and they were half of the keepers. The cluster was converged, but its members refused every gateway token that has a lifetime.

Ports were told the time only once most keepers had been read. They are now told once the hosts that have been heard confirm the orchestrator's clock, which takes at least two.

Test: `absent_keepers_stop_a_local_gateway`.
