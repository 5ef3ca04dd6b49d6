# Relayed members passed for sound ones

**Found by** an independent test of the fixes of links, by a model.

**How it showed.** With a zone cut from most others, a dead coordinator kept its seat until a second death cost the quorum. Writes also stalled for 2 to 9 s about every 30 s.

**Cause.** Our [relay of sessions](cut-link-at-the-leader-stops-writes.md) made such members count as up, so they were offered seats and copies that couldn't reach them.

**Fix.** At first that fix was undone but for clusters of three members, which opened the earlier bug again for larger ones. Now the leader knows which sessions are relayed, and lets one in only if fewer than three zones
have a member with a direct session, and its zone isn't among them. Any other member that is cut from the leader is down, and others take its place. A relayed session that is no longer needed has 5 s to go direct.

We didn't teach seats, copies and stand-ins each to avoid a relayed member. That is three rules in place of one, and the member would still be of no use.

**Cost.** A member that isn't needed asks again about every second, and is refused. An earlier release's leader would let it in, so larger clusters relay only after the finalize.

**Tests.** The scripts `relayed_zone_keeps_a_dead_coordinator_seated`, `relayed_zone_stalls_writes_again` and `zone_that_is_cut_from_the_leader_stops_writes`, and
`a_member_that_is_cut_from_the_leader_is_up_only_while_its_zone_is_needed` in the director's model.
