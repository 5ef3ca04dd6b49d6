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

The aim was 1.2, which the worst seed misses. The guess was a local minimum, so a second step was built that moved a heavy shard and passed light ones on. It gained nothing, and was deleted. The likelier cause, which wasn't checked, is that a member shares its shards with only
a few others, so a busy neighbourhood can be relieved only by moving data. Over six further counts with fresh noise, no primary moved straight back.

**Splits.** Nothing says which half of a shard is the busy one, so a split voids all counts. But a growth splits first and plans at once, and so planned nearly blind: one member was left with 3 of 10 hot tags. The primaries are now weighed again a second or two after the
last split, and a growth under load waits for that.
