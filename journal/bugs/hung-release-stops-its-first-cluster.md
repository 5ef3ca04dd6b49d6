# Open: a release whose members hang stops its first cluster for 33 s

**Found by** the tests of [upgrades](../upgrades.md).

**How it shows.** Writes stood still for 33 s, until the gate's 30 s had passed and the cluster was back. Nothing was lost.

**Cause.** A cluster's members restart together, and the gate can't tell a hang from a slow start.

**Fix.** None. Two were reasoned about, and neither was built.

- The 10 s that a daemon gets would cut the wait to about 13 s. But members that need longer to open their logs could then never be upgraded, and that is worse.
- Restarting one member first would catch a hang with no outage. It needs a scope for members in the upgrade's record, which 0.6.0 would drop, and it gives every sound upgrade a second stall.

A new gateway that is merely slow still goes to every zone, for a like reason: each zone moves within seconds, which is too short to compare latencies.

**Test.** `release_whose_members_hang_stops_a_cluster`, which is expected to fail. So is `slow_new_gateway_goes_to_every_zone`: the upgrade ends well, and writes then take over 250 ms in each zone.
