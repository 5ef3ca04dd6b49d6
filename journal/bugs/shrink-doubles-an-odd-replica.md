# A shrink doubled an odd replica

**Found by** a model's independent test of survivors that send copies.

**How it showed.** One survivor had a changed row in each shard, which nothing had noticed yet. A shrink then filled the leavers' links. After `ebb compare`, 10 of 192 shards refused requests on `fd65d621`, and 24 on `f796b3ed`.
No volume went, no wrong value was read, and every key kept two right copies.

**Cause.** A leaver with a full link was sidelined, so its shards counted as repairs. A repair's copy joined without a comparison, and some came from the odd replica. A shard with three full replicas
forgets its former ones, so the leaver could no longer break the tie. A stalled or sidelined member that stays had the same effect.

**Fix.** While three independent replicas can be asked, a copy that doubles one of them doesn't count as full until its source has been compared with another. It may stand in meanwhile, so no client waits for it.

- The two replicas in the epoch are compared beside the copy. If they agree, the copy counts at once, and the comparison after a repair is saved.
- If they differ, both are in doubt, and the former replica returns however slow it is. All three are then compared. A copy of the right one is cleared, and one of the odd one waits for `ebb replace`.
- A sidelined replica is spared only if two others are in no more doubt than it is.

| Option | Verdict |
|---|---|
| Keep the former replicas until the twins have been compared | It changes how the map applies a step, so coordinators of two releases would disagree |
| Keep the slow replica in the epoch until the comparison ends | Clients would wait for it in every repair, and nearly all comparisons find nothing |
| Note a differing pair only in the leader's memory | If the third replica hung, a primary that is known to differ from its follower would go on answering |
| **Withhold the step that makes the copy full** | Chosen. It needs no new message or step |

**Cost.** Such a repair ends only with its comparison, which rests three quarters of the time outside a removal. The shard has two full replicas in its epoch for that long, beside the copy and the former one.
If the pair differs, the shard refuses requests until the former replica is back, and its writes then wait for that slow member. A primary of 0.6.0 reports a differing pair only once the stand-in has the files, so in an
upgrade such a repair may wait for its restart.

**Two holes in the first fix,** found by a model's independent test of it. Both came from holding an odd copy back only while the tie-breaker was up and outside the epoch.

- After `ebb replace` of the odd member, two replicas were in no doubt, so the slow tie-breaker was spared again. The odd copy stood in for it and never became full. The shard stayed at two copies, removals waited, and
  `ebb compare` never returned. Now no right replica is spared while an odd copy is held back. The comparison names the copy, and `ebb replace` of it ends the wait.
- A restart of the tie-breaker, for only a second, made the odd copy full. Two then stood against one, and the next comparison stopped the shard. Now such a copy is held back while any right holder could lose its place:
  one that leaves, has stalled, is outside the epoch, or is down and not given up. `ebb status` names a member that is awaited for this.

| Option | Verdict |
|---|---|
| Copy the odd stand-in afresh from a right sender | Not built. A primary calls for files only if a member has none or its log doesn't connect, so this needs a new message, which 0.6.0 doesn't know |
| Release the odd copy once the tie-breaker counts as lost | That takes as little as 15 s, and a timer would give up a disk that knows better |
| Hold back every copy to a member that the alarm names | The alarm outlasts the rows. A named member that is refilled from a right sender would wait for a comparison that needs it to be full |
| **Keep the right holder until a person replaces the copy** | Chosen. It is what an odd learner already waits for |

Until that `ebb replace`, writes wait for a slow tie-breaker. If the tie-breaker is down, the shard serves with two full replicas, and a round of comparisons waits as it does for any missing replica.

**What is left.** A replica that is down before any difference is known can't be asked, so its repair may still copy the odd one. That seems to include a crash of a second while the pair's comparison still waits:
in `outage/early_crash_of_the_tie_breaker_doubles_an_odd_replica.py`, which is expected to fail, 4 of 24 shards then refused requests. A fix would hold back uncompared copies for a former replica that is down.
That would lengthen the repair after every crash, and has not been tried. A tie-breaker whose log no longer connects holds nothing back.

**Tests.** In the director's model: `a_sidelined_replica_breaks_the_tie_before_a_copy_takes_its_place`, `a_tie_breaker_stays_until_the_copy_of_the_odd_replica_is_replaced_too`,
`no_restart_lets_a_copy_that_is_known_to_differ_count` and `a_person_can_end_the_wait_for_a_tie_breaker_that_stays_away`. In `outage/`: `shrink_doubles_an_odd_replica.py`,
`replacing_the_odd_member_leaves_two_copies.py` and `restart_of_the_tie_breaker_doubles_an_odd_replica.py`.
