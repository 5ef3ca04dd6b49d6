# Relayed members passed for sound ones

**Found by** an independent test of the fixes of links, by a model.

**How it showed.** With a zone cut from most others, a dead coordinator kept its seat until a second death cost the quorum. Writes also stalled for 2 to 9 s about every 30 s.

**Cause.** Our [relay of sessions](cut-link-at-the-leader-stops-writes.md) made such members count as up, so they were offered seats and copies that couldn't reach them.

**Fix.** That fix is undone but for clusters of three members, where there is no other to choose. Larger ones need the leader to know which sessions are relayed.

**Cost.** In a larger cluster, the earlier bug is open again.

**Tests.** The scripts `relayed_zone_keeps_a_dead_coordinator_seated` and `relayed_zone_stalls_writes_again`.
