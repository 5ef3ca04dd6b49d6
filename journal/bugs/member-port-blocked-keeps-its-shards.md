# A member behind a blocked port kept its shards

**Found by** an independent test of stress and grey failures, by a model.

**How it showed.** A fifth of requests failed at other hosts' gateways for as long as the port was blocked, while `status` said converged.

**Cause.** The member dials the leader and its followers itself, so it looked sound. Nobody heard of the gateways' failed dials. Also, a member with a lower id kept to its own failing dials, and left the blocked member's connection unanswered.

**Fix.** A gateway that can't dial a member that is up, even through others, keeps trying, and tells the leader through its own host's member. After 4 s that member leads only what no other can, and `status` names it. While it still leads a shard, the cluster isn't converged. If too many are reported for the fault to be theirs, they are only named. A member whose dial fails now uses the connection that its peer made.

**Test.** `member_port_blocked_keeps_its_shards`, and `a_member_leads_nothing_while_a_gateway_cannot_connect_to_it` in `director`.

**Cost.** Two messages of format 2, so an upgraded cluster has this only after `--finalize`. An endpoint on a machine with no member has nobody to report through.
