# One cut link stopped most writes in three zones

**Found by** an independent test of stress and grey failures, by a model.

**How it showed.** After 90 s, 47 of 60 writes still failed, though the third member could reach both others.

**Cause.** The choice of primary avoided only links that had been timed as slow, and a cut link is never timed. So each end kept its shards, and dropped the other.

**Fix.** A stall between two members that the leader hears marks their link as cut, unless a round trip ends within 4 s. Neither end then leads a shard whose home or epoch has the other. The primary pings until it is answered, so the verdict lasts exactly as long as the fault. One that lapsed by a timer would stop writes each time.

A first version ranked a cut above being outside the home. In the model, the verdict then kept a drain from ending.

**Test.** `cut_between_two_zones_stops_writes`, and `the_third_replica_leads_for_as_long_as_a_link_is_cut` in `director`, whose model can now cut one link.

**Cost.** The verdict isn't committed. After a change of leader, or a restart of either end, writes stop for a few seconds while it is reached again.
