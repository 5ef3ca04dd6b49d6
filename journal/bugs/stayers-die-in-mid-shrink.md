# Staying members that died in mid-shrink stopped the cluster

**Found by** a review of the fix for a shrink beside a maintenance, by a model.

**How it showed.** Nine members shrank to six, and three of the six died. With six members up, none of 100 keys could be written.

**Cause.** Leavers have no weight in a lease, so the dead had half of it.

**Fix.** After 10 s, before the leases end, the operator calls back the leavers of those zones, if that restores a majority. The members that are down then leave instead.

**Rejected.** Letting leavers keep their weight would stop the cluster when leavers die.

**Cost.** Data that has moved may move back. It needs an operator and a quorum, and begins at `--finalize`.

**Tests.** `leavers_are_called_back_if_the_cluster_stops_without_them`, and `regressions/outage/stayers_die_in_mid_shrink.py`.
