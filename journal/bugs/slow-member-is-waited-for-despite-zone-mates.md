# In 3 zones, one slow member stalled writes though its zone had sound members

**Found by** an independent test of the fixes for slow links, by a model. [Those fixes](slow-link-stops-writes.md) caused it.

**How it showed.** With a round trip of 900 ms to one of nine members, writes stalled for 7 to 25 s in 6 of 10 runs. Before, they stalled for about 2 s.

**Cause.** A late member was waited for whenever no zone was to spare, without asking whether another member of its own zone could stand in.

**Fix.** The leader keeps what each member last took to reach each zone. The slow end of a link is the primary if that is slow to the third zone too, and
otherwise the follower. That end is replaced if its zone has a member that stays, isn't suspect, and wasn't last timed as slow to the other end's zone. If
there is none, the link is waited for as before. The script then held in 10 runs of 10 on a busy machine.

**Failed attempt.** The first version only stopped waiting, and believed the primary. A slow primary then had a sound follower left out. Where that was its
zone's only member, the shard took no writes and kept its slow primary.

**Cost.** When a whole zone turns slow, those of its members that haven't been timed since pass for quick. So with few clients, each may be tried once as a stand-in.

**Tests.** The script of this name, and `a_member_on_a_slow_link_is_not_waited_for_if_its_zone_has_a_quick_one`.
