# Resizing under full load showed a false failover

**How it showed.** `ebb-measure steady` resizes between 90 and 54 members under 150,000 writes/s, with no fault. It counts each time that `status` begins to show a shard short of a replica.
At `5c456df5`, on a contended host, it counted one in 25 changes, and writes stalled for up to 3 s. No logs were kept.

**Trace.** We ran the same scene with logs, at 60,000 requests a second, on 32 cores at a load of 100 to 180. It had one alarm in 17 changes, and the same stall of 3.0 s. One shard of 512 showed a single copy and no writes.
The leader's log had no verdict at all: nobody was silent, stalled, hung or sidelined, though the write p99 was 0.5 to 2.9 s throughout. We had expected a starved member and a timeout to stretch.

**Cause.** `status` counts only what members confirm in [a round of pings](../status.md), and the leader compared their answers with the map as it was at the round's end. A shard that had moved meanwhile had
new replicas, which had answered before they held it. Those are asked again, but busy members don't answer twice within the round's 1.1 s.

**Fix.** The answers are also compared with the map as it was when they were asked for. A session keeps its order, so that is the map which the members had. The count is still limited by the leader's present picture,
and a roll call goes by the present map alone.

| Option | Verdict |
| --- | --- |
| A longer round when the cluster is slow | `status` would take many seconds, just when a person needs it |
| Look at the answers more often | A shard can still move between two looks |
| **Keep each shard's picture from the round's start** | One copy of each shard's epochs for each round |

**What is left.** We can't show that the first alarm had this cause. A member that doesn't answer within the round is still shown as down, though nothing fails over. The benchmark now prints what each alarm showed.

**Test.** `shards_that_move_while_a_ping_waits_for_a_busy_member_are_not_reported_short`.
