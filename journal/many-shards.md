# Thousands of shards

## The problem

Shrinking 15 members to 6, with 200 MB of data under 5,000 requests a second, took about 1 s with 256 shards and 17 s with 4,096. With 16,384 it took the database down. A drain
has a few events for each shard, so anything that goes through all shards at an event is quadratic. The runs below are single ones, with homes in memory, on 32 cores at a load of 55 to 90.

## What went through all shards

The shares are of all processes' time in a profile with 4,096 shards, or of the leader's with 16,384.

| Where | How often | Share | Now |
| --- | --- | --- | --- |
| The store's look for flushes, merges and trims | At each install, discard or release of a log | 14% | Totals and queues are updated for the replicas that changed |
| A heartbeat's sizes | After each copy | 10% | Only after a member's last copy, and on the timer |
| Ticks, map updates, and the test for idleness | At each batch | 4% | Only shards that aren't idle |
| A gateway's slot map | Every 6 ms | 3% | 10 µs later for each shard |
| The operator's observations | Every 11 ms | Half of the leader's | 1 ms later for each 100 shards |
| Changing late copies' receivers | For each copy moved, hundreds in a round | Half of the leader's, in stalls of 4 s that cost it its office | A round weighs 50,000 copies at most |

For the store we weighed only looking less often, by the number of replicas. That is a few lines, but a look starts two flushes at most, so it would have capped writes at a few MB/s.

## Processor time was not the limit

After the first change the members used a fifth less, and the shrink took as long as before. A small copy's bytes take 12 ms, but it holds its place at the receiver for about 90: the order's commit, the primary's call, and the
report that it is filled. With 8 places at each of 6 receivers, that is 550 copies a second for 7,400 copies. Receivers now take 32 small ones at once, and a stream waits for turns only after 256 KiB.

| Shards | Before, release build | After, debug build |
| --- | --- | --- |
| 256 | 1.5 s | 0.4 to 2.6 s |
| 4,096 | 14 s | 6.9 and 7.4 s |
| 16,384 | The database went down | 73 s, with one leader throughout, no wrong answer, and a longest stall of 1.2 s |

So the cost is still more than linear from 4,096 to 16,384, where each of the six survivors holds 8,000 replicas. Heartbeats and `ebb wait`'s observations go through all shards on a timer, which lengthens every round trip, and
some receivers finish long before the others. `auto` gives a member about a hundred replicas.

## Sampling garbage

Each flush looked up 64 keys, in tables that it opened again so as to leave the block cache alone. It now uses the open tables and their cached filters, and takes from 4 to 64 samples, by its size against the tree's: about 1,000 while
as much is written as the tree holds. With 660 MB a member under 256 B writes, a flush made 460 reads before and 22 after.

## A second attempt

With 16,384 shards, each batch saved every shard's commit among the marks, and each heartbeat measured every replica three times: about a fifth of a profile. A batch now saves only the commits that rose since the last whole note,
a member with over 1,000 replicas measures them less often (each 2 s with 8,000), and `ebb wait` asks less often. A debug build at a load of 80 still missed the minute, at 99% of the bytes. No release build was timed.

A count of allocations by size found, in an empty member, 17 MiB of shards, 10 of replicas, 9 of followers' progress, half of it unused, and 15 in large buffers. Giving back spare room took three members' peaks
from 352, 339 and 319 MiB to 342, 312 and 305. The first is the coordinators' leader, which is still over 320.

## A third attempt

The shrink with 16,384 shards had become far worse, and no test showed it, since its script was expected to fail anyway. These are single runs on 32 cores at a load of 130 to 185, where each host got a fraction of a core.
So the shares say more than the seconds.

| Where | Share | Now | Moved |
| --- | --- | --- | --- |
| Settling sorted all shards into classes again after each move that crosses zones | Nearly all of the leader's time | The classes are kept up to date, and the plan takes 0.2 s | Nothing in 100 s before, and 34% in 80 s after |
| Moving a late copy searched a receiver's copies once for each of them | 77% of the coordinators' | They are indexed by kind, once a round | |
| Each new table saved the passes of all tables | 36% of a member's loop | A save waits for a pass for each 64 replicas, or the next survey. It takes 2% | 75% in 80 s, with the row above |

The first two give the same plans as before. With the index a round was quick enough to follow the noise in the receivers' speeds, and gave up to 9,952 shards new homes. So it now makes 256 moves at most. Observations were then 28% of the
coordinators' time, so the operator asks a third as often for the shards past 2,048. Those two changes weren't timed: the one run had a load of 240, and the script ran out of time.

`a_plan_takes_no_more_work_for_each_shard_if_there_are_thousands` counts how often a plan weighs each shard. The other two loops have no test but the script.

A third of a member's loop still goes to heartbeats and orders. Sweeping old replies, finding new commits, measuring sizes and looking for unread tables each go through all replicas, at 4 to 8% each.
