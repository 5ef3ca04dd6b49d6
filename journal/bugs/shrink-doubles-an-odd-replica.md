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

**What is left.** A replica that is down can't be asked, so its repair may still copy the odd one.

**Tests.** `a_sidelined_replica_breaks_the_tie_before_a_copy_takes_its_place` in the director's model fails without the fix. `outage/shrink_doubles_an_odd_replica.py` ran out of time at a load of 120 to 200,
with and without it. Given more time it passed with both, and nobody was sidelined, so real processes have not shown the fix yet.
