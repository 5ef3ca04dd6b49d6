# Spreading repairs, and weighing primaries by their requests

## Repairs

**The problem.** After `ebb forget`, the dead member's successor took 92 to 96 of 96 repairs, so shards stayed on two copies ten times as long as if nobody had acted (`repairs_queue_at_the_replacement`). Repairs went first to members under
their quota, which was the newcomer alone. Any that went elsewhere were levelled back to it, since a copy that hasn't begun is free to move.

**The decision.** Repairs are dealt in batches of 1.25 times an even share. No member gets a second batch while another could take its first, unless that one is overfull, and levelling keeps to the same rule. Within a batch, quotas decide as before.
Pinning each repair where it first fell would be simpler, but would also stop the free levelling after every ordinary failure.

**What failed.** With that rule alone the newcomer still received 27 of the short shards. Levelling filled it with their *surviving* replicas, which queue as repairs too. Those now count against its batch. In the script the busiest
receiver takes 18 of 96, and the repairs last 16 s.

**Cost.** Nearly a member's data is copied twice: once to restore the third copies, and once to fill the newcomer. A shrink with no dead member is planned as before.

## Primaries

**The problem.** Primaries were counted, so a growth could give new members only cold shards to lead (`growth_leaves_hot_primaries_on_old_members`).

Each heartbeat now carries the requests answered for each shard, which costs one increment a request. The leader halves all its counts every 15 s. A primary moves only if one of the two members is far from the mean, and the gain is over three
standard deviations of a count. An idle cluster weighs every shard as 1, which gives the old choice.

The busiest member over the greater of the mean and the hottest shard, at worst in 20 seeds of keys with a Zipf exponent of 1 (`primaries_share_skewed_requests_evenly_and_then_stay`):

| Members, shards | By count | By requests | With chains of two moves |
|---|---|---|---|
| 5, 64 | 1.62 | 1.10 | 1.10 |
| 15, 64 | 1.91 | 1.00 | 1.00 |
| 15, 256 | 2.05 | 1.22 | 1.22 |
| 54, 512 | 1.30 | 1.00 | 1.00 |
| 90, 1024 | 1.39 | 1.00 | 1.00 |

The aim was 1.2, which the worst seed misses. The guess was a local minimum, so a second step was built that moved a heavy shard and passed light ones on. It gained nothing, and was deleted. The cause is that a member shares its shards with only
a few others, so a busy neighbourhood can be relieved only by moving data. In that seed, the shards that three members have among themselves come to 1.197 for each, whoever leads them. Over six further counts with fresh noise, no primary moved straight back.

That table flatters large clusters, where the hottest key alone outweighs a member's share and so sets the yardstick. With keys capped at a part of a share, the median and the worst of 20 seeds are:

| Members, shards | A fifth | A half | Four fifths |
|---|---|---|---|
| 9, 128 | 1.09, 1.10 | 1.10, 1.13 | 1.10, 1.13 |
| 15, 256 | 1.10, 1.22 | 1.14, 1.31 | 1.15, 1.42 |
| 54, 512 | 1.12, 1.18 | 1.14, 1.30 | 1.17, 1.24 |
| 90, 1024 | 1.14, 1.18 | 1.16, 1.25 | 1.15, 1.51 |

From 15 members up, 22 of 180 runs miss 1.2. [Swapping hot shards for cold ones](balance-by-cost.md) has since mended that.

**Splits.** Nothing says which half of a shard is the busy one, so a split voids all counts. But a growth splits first and plans at once, and so planned nearly blind: one member was left with 3 of 10 hot tags. The primaries are now weighed again a second or two after the
last split, and a growth under load waits for that.

**After the load.** A test that wants each of 20 members to lead 10 to 16 of 256 shards failed on a busy machine, with counts from 1 to 19. The first guess was noise, but random counts of an even load stay within those limits in 80 runs of 80.
The test's keys have a Zipf exponent of 1, so its hottest shard outweighs a member's share, and rightly gets a member to itself. It probably passed elsewhere because a quicker growth had counted too few requests to weigh them.

But the primaries stayed so after the load had ended. Counts were halved only when a request was noted, and only a busy member led to a new choice. Now every heartbeat ages the counts, and the primaries are shared by number once when the cluster falls idle.
A new leader first counts for 15 s, so that it doesn't take its empty counts for idleness. Choosing anew every 30 s at any load wasn't built: each move holds requests, and a light load gains nothing by it. So a light load that follows a skewed one keeps its primaries.
The cost, which wasn't timed, is a sum over the shards at each review.
