# A slow network on a zone's only member stopped some writes

**Found by** an independent test of the fixes to the operator, by a model. 02cd9fd has it too.

**How it showed.** In 3 zones, with 300 ms on each packet of one zone's only member, some shards turned read-only, and a shrink had not ended after 70 s. Nothing was lost.

**Causes.** A round trip took from 0.6 to 1.2 s.

1. A primary reports a replica that is silent for a second, and the leader left it out, though no other zone could take its place.
2. A proof took two round trips, one to commit the nonce and one for the replicas to vouch. It has 2 s.

**Fix.**

1. Where no zone is to spare and [no quicker member can stand in](slow-member-is-waited-for-despite-zone-mates.md), a stall counts only if it stands out from what that member's links have lately taken, or has lasted 5 s. It is timed for each shard,
   since two members' short stalls on different shards run together. A quick link that is cut is given up on as soon as before.
2. If the nonce isn't committed within 200 ms, the primary starts asking. A replica still vouches only once it has synced the nonce, and the primary only once it is
   committed.

**Rejected.** Stretching the proof's time for slow links, as for slow disks, would let a deletion rest on an older proof. Sparing every zone's only member for 5 s would
hold reads up that long behind a cut link.

**Cost.** In 3 zones, for up to 20 s after a member's link was slow, a cut at that member is waited out for up to 5 s instead of 1 s.

**A link that turns slow at a stroke** still cost some shards their writes for a few seconds, until its first answers were timed. Longer round trips [were dealt with later](../grey-failures.md), and do stretch the proof's time.

We first tried leaving a member that nobody can replace out only after a stall of 3 s, while the leader hears it. That wasn't kept, since reads behind any cut link would have waited 3 s instead of 1.
The 3 s now apply only if none of the member's links is quick any more, or several partners wait for it. One cut link leaves the others quick, and is given up on as soon as before. So the cost falls on a zone's only member
that is cut off from several others while the leader hears it. `a_zones_only_member_keeps_its_place_until_a_link_that_has_just_slowed_can_be_timed` failed without this.

`slow_links_stall_writes_for_seconds` shows what is left of the longer round trips, and is expected to fail: two members behind links of 900 ms stalled a write for 10.1 s.

**Tests.** The script of this name, `slow_link_costs_shards_a_zone`, `answers_that_are_often_late_on_a_slow_link_cost_no_shard_its_third_zone` and
`a_replica_vouches_while_the_nonce_is_being_committed_and_the_proof_waits_for_both`.
