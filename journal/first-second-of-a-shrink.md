# The first second of a shrink

## The problem

The main job's first 5 s had a write p99 of 489 to 582 ms, where the fourth release had 191 to 354 and later windows 100 to 155. A connection's replies leave in order, so one slot that stalls for half a second is enough.

Unless it says otherwise, what follows is from 15 members shrinking to 9, with debug builds on a busy machine. Two traces of the whole job met contended hosts, and gave only counts.

## What it isn't

| Guess | Finding |
|---|---|
| Flushes for copies, or new segments | A copy sends memtables as rows, and starts neither |
| The retired host's gateway hands the load over | One gateway had every slow request that was traced |
| The coordinators' move | Primaries already [wait for the next leader](ending-a-drain.md#one-machine), which comes after 0.15 to 0.6 s |
| The change of epoch | Half of the new primaries served 10 to 80 ms after they heard of it |

Copies make it worse. Under a cap of 400 KiB/s, the worst quarter second had a p99 of 82 to 116 ms, against 326 to 453 with no cap and twice the load.

## A gateway kept going back to the former primary

Two fifths of the shards change their primary at once. The former one answers `Moved`, so the leader tells everyone else at leisure, up to 500 ms later. A gateway keeps that answer as a hint, but forgot every hint at any news of the map.
Its member hears of its own shards one at a time, so there was much news. Each sent the slot back to the former primary, and each failure doubled its pause, up to 256 ms. This read took 450 ms, while member 6 served throughout:

| ms | 0 | 3 | 19 | 29 | 46 | 253 | 446 |
|---|---|---|---|---|---|---|---|
| Sent to member | 8 | 6 | 8 | 6 | 8 | 8 | 6 |

| Option | Verdict |
|---|---|
| Tell everyone at once | More messages for each move, and more news before the activation. Not built. |
| Keep a hint until the map names someone else | If the new primary freezes and the old one leads again, the map never changes. Not built. |
| **Keep it while the map names the member that gave it, for a second** | That case waits for at most a second after the last news |

That is how it works now. In [two runs of the main job](roofline-of-a-shrink.md#the-last-round-of-changes), the first 5 s then had a p99 of 90 and 82 ms. That machine ran no build without the change, and its disk was quick at both starts, so some of the gain may be the disk's.

## Primaries that change twice

The main job had 364 and 393 changes of primary, where leavers led about 205 shards. Placement picks a primary among all three homes, so it often picks one whose copy is yet to come, and another leads until then.
Each such change holds a shard up for about 100 ms in mid-drain. `experiments/drain/primaries-on-holders.patch` prefers the members that have the data. In placement alone, from 90 members to 55 with 512 shards at Zipf 1:

| Shards, over seven to ten seeds | **As it is** | With the patch |
|---|---|---|
| Whose primary must first get a copy | 148 to 179 | 75 to 101 |
| Whose primary changes at all | 253 to 299 | 308 to 330 |

It halves the late changes, but evens the load by moving more primaries in the first second, which is already the worst. No quiet machine was free to weigh the two, so it stays a patch.
