# Balancing by cost

## The problem

With 12 hot hash tags, one member held 5 hot replicas and three held none. Ebb counted requests at primaries, so a write of 1 MiB weighed as much as a small read, and following a hot shard weighed nothing.
[Moving primaries](repairs-and-hot-primaries.md) can't relieve a busy neighbourhood, and [cells](replica-sets.md) have made neighbourhoods smaller: the worst of 20 seeds at 54 members had gone from 1.30 times the mean to 1.45.

## What a request costs

The unit is a small read at its primary, about 25 µs by [the rooflines](rooflines-of-requests.md). A small write costs its primary two and each follower one. Each 4 KiB written adds one at every replica, and each 16 KiB read adds one at the primary.
**Those two weights are arithmetic,** from 1.2 processor-seconds for a copied GB and about four passes over a written byte. We didn't fit them to real members. A script's instructions aren't counted.

| How the leader learns it | Verdict |
|---|---|
| Followers count appends in the heartbeat's list of requests | No new format, but a learner's replay would count, and the leader would have to guess each reporter's role at the time |
| Costs in place of counts | The noise of a count can't be told from a sum of costs, so rare huge writes would move shards about |
| **The counts stay, and a report every 3 s gives the mean cost** | Kept. With no such report, as before the finalize, every request costs 1, which is the old rule |

## Moving data

A hot shard swaps replica sets with a cold one of about its size. So the sets stay exactly as they were, and so do the bytes. Moving one replica would copy a third as much, but would add a set each time.

The figures are the busiest member over the mean, or over the costliest shard if that is more, at worst in 20 seeds (`the_busiest_member_is_near_the_mean_if_no_key_forbids_that`). They come from the pure placement, and not from processes.

| A swap is taken if | What happened |
|---|---|
| All six members end below the busy one, by an estimate | Almost never. A busy member's peers are as busy, and a swap of a shard that is read relieves only its primary. 1.23 at 15 members stayed 1.23 |
| Those that gain load end below it | Stuck at 1.27 with 54 members. The estimate didn't see that the target's peers would take over its primaries |
| **The primaries are really chosen again, and the sum of squared excesses falls by more than noise** | Kept |

| Members, shards; hottest key in shares | Reads: primaries alone; with swaps; shards moved | Writes |
|---|---|---|
| 15, 256; 0.5 | 1.23; 1.17; 2 | 1.39; 1.14; 4 |
| 54, 512; 0.2 | 1.36; 1.16; 6 | 1.30; 1.15; 6 |
| 54, 512; 0.8 | 1.48; 1.16; 10 | 1.83; 1.16; 18 |
| 90, 1024; 0.5 | 1.46; 1.16; 17 | 1.56; 1.16; 14 |
| 90, 1024; 0.8 | 1.46; 1.17; 20 | 1.65; **1.26**; 23 |

Swaps stop at 1.15. The last case misses, and twice the reviews didn't help, so it is probably a local minimum.

A real trial weighs every shard, so a review has about 100 of them at 1,024 shards. At first a shard that was too hot for any set used them up at every review, and 42 shards still moved after ten reviews.
Skipping targets that aren't idler than the source ended that, but left a case at 1.28. Allowing a third of the mean mended both.

Our first test of flapping forbade any shard's return to a set. It failed on the coldest shard of a set, which rightly makes room twice, and then once on a warm shard in a descent that did end. It now counts moves: none moved over three times in 30 noisy reviews.

## When

A member must be over 15% above the mean at three reviews in a row, which is a minute, or for a second for each 5 MiB of a mean shard. That is ten minutes at 2.9 GB, so a wandering hot spot keeps copies running for a few percent of the time.
Nothing moves while the cluster is paused, changing, short of a member or under maintenance.

On 15 real members, 12 hot tags all began on one (`hot_tags_stay_on_one_member`). The first moved after 89 s, and every pod was deleted just then. Five seconds later no member held over 4, with no new set, and every count was exact.
