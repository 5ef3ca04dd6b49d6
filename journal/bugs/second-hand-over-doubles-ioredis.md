# A second hand-over doubles ioredis's writes

**Found by** a model's independent test of recorded histories on slow machines.

**How it showed.** After two automatic moves of one address, 43 writes ran twice, though no gateway had died. Two maintenances and a pause of 3.8 s repeated that in 2 of 6 rounds.

**Cause.** A gateway that knew of a pilot named only that pilot's origin as a spare. The second move's map so lacked the first gateway. ioredis closed that connection, and resent the writes that were under way there.

**Fix.** Such a map also names each gateway that has introduced the client and isn't done with it, and each recent successor. See [the decision](../overlapping-hand-overs.md).

**Cost.** A moving client may be shown a neighbour's gateway. A later seal then leaves its idle connection open, [as for any such spare](spare-node-strands-a-new-ioredis.md).

**Tests.** `second_hand_over_doubles_ioredis`, and the guard `MapsNameEveryOrigin`. The automatic moves were not repeated on real processes. The simulator draws them.
