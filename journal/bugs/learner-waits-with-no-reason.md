# A shard waited for dead machines, and `status` said that no copy was left

**Found by** a run of every regression script, in which `unseated_shards_leave_out_a_copy` failed.

**How it showed.** Two of five machines stayed dead after a power cut, and `ebb recover` went on without giving them up. Both replicas of some read-only epochs then lost their disks.
A learner had all of each shard, but they stayed down, with "no other member has a copy". In 0.4.0 they went on.

**Cause.** The wait is meant. With no replica that stayed up, a shard goes on only once the leader has heard enough members to trust its map, and the two dead ones may know of a later one.
One `ebb forget` ends it. But `status` gave that command only to shards that had a witness, and an epoch that took no writes needs none.

**Fix.** For such an epoch, `status` names the awaited members and the command once all its replicas are up.

**Cost.** The leader can't see whether a learner's log reaches the epoch. If none does, `status` asks for `ebb recover` after the `ebb forget`.

**Test.** That script, which now demands the reason and the command, and then every shard within the same 25 s.
