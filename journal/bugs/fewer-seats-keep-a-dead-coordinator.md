# A quorum with fewer seats than its spec never replaced a dead coordinator

**Found by** an independent test of [the fix that seats fewer coordinators](recovery-writes-under-one-coordinator.md), by a model.

**How it showed.** After `ebb recover`, four members filled 3 of 5 seats. A coordinator died, and 40 s later a live member of its zone still had no seat.

**Cause.** Sets smaller than the spec's were considered only while there was one voter. With three voters and four members, no set was valid, so none was asked for.

**Fix.** Once a cluster has shards, every odd size from the spec's down to the present number of voters is considered, largest first, always in `coordinatorZones` zones.

**Cost.** When `coordinators` is raised while members are down, the quorum may grow in two changes instead of one.

**Tests.** The script of this name, and `a_quorum_with_fewer_seats_than_its_spec_replaces_a_dead_coordinator`.
