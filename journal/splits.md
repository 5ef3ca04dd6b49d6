# Splitting shards

## The problem

The number of shards was fixed at creation. A cluster created with 5 members had 64, so after growing to 90 there were 26 members that led
nothing. At 200 GB a member, each of 512 shards was 12 GB, and the last few copies set the length of a drain. Splitting touches epochs,
witnesses, proofs and recovery, so the aim was the design with the shortest argument, and no second protocol.

## The argument

Think of a shard as having always been its two halves, running in step. Each half has the parent's epochs and the parent's log, with only its own
rows, and every message, promise and sync counts for both. A write touches one slot, so each half is a correct run of the protocol by itself.

A split ends the lockstep and does nothing else. The map copies the record and proposes an epoch for each half. A member forks its tree, log, promise and
open requests when it hears of that, however late. Until then it acts for both halves at once, which is still the lockstep. So witnesses, stand-ins,
former holders and absent replicas need no new rule, and a split is safe in any state of the shard.

What is left is that nothing done for one half may be taken as done for both. Each such rule has a guard. The last column is for 120 seeds of the faults aimed at it, all of which pass with the rule on.

| Rule | Guard | Without it | Seeds that fail |
| --- | --- | --- | --- |
| A message counts only between members that have split its shard equally often | `SplitFence` | A primary that hasn't heard commits an upper key into its followers' lower halves | 49 |
| So does a copy | `CopiesAtOneDepth` | A receiver installs one half as the whole, and forks an empty sibling from it | 4 |
| Whoever held the parent has held the child | `HoldingsFollowSplits` | A volume is destroyed with no proof for the child | 48 |
| A map that lost splits takes them from the members' disks | `SplitsAreRecovered` | After `ebb recover`, no member that has forked serves again | over 3 |

A scan is the one request that spans slots, and so the one exception to the lockstep. One that is open at a fork is refused and sent again. The simulator
has no scans, so a story in the replication tests covers it. Receipts are rows of their slot, and gateways order requests by slot, so neither needed any code.

## Options

Only the chosen ones were built. The others fell on reasoning.

| When members fork | Verdict |
| --- | --- |
| When a split entry in the log commits | The commit point can fall back after a restart, and a replica that gets files from after the entry never sees it |
| While an epoch is prepared, with the map told at its activation | A failed attempt leaves children that no map has. After a lost map they can't be told from real ones, and a replica that missed the split needs a whole copy of the child |
| **On the map's word, which comes first** | Chosen. Every fork on any disk is of a committed split |
| The same, and also on a peer's word | It saves a wait when a seal overtakes the map. But a member could then be ahead of its map, and take a record of the whole shard for one of a half. Keeping the early seal until the map comes saves the same wait |

| Which shard splits | Verdict |
| --- | --- |
| Any, by its own size | It needs a table of ranges in every map, message and disk, and a rule to merge two such tables in a recovery. Slots are hashed, so shards are uneven only by hash tags, and no split divides a tag |
| All at once | Every shard stalls together, and a number can only double |
| **Each in turn, as in linear hashing** | Chosen. Two numbers describe all shards and their lineage, any number can be reached, and ids stay dense |

| How files are shared | Verdict |
| --- | --- |
| Hard links, so that each table has one owner | The links must be synced before the manifest, on the member's event loop |
| **Several manifests name one table** | Chosen. A split writes only to the log, in one frame |

A child's recent entries are logged again under its own id, without its sibling's rows. We first meant to strip the parent's too. But a start that finds the log damaged
falls back to an earlier state, and takes entries' contents from any later frame. It could then have paired the whole shard with half an entry, and called itself full.

## The grain

`ebb-drain-sim --gigabytes G --shards N --runs 3 --writes 200`: 90 to 54 members, with every pod deleted half way and a pause each minute. Each figure is the mean of three seeds.

| Shards | 9 GB a member | Its last 1% | With a source at 40 MB/s | 200 GB a member | Its last 1% | With a source at 40 MB/s |
| --- | --- | --- | --- | --- | --- | --- |
| 512 | 37.1 s | 18% | 37.1 s | 756 s | 13% | 712 s |
| 1,024 | 31.4 s | 9% | 31.6 s | 642 s | 7% | 671 s |
| 2,048 | 29.8 s | 7% | 32.8 s | 613 s | 7% | 651 s |
| 4,096 | 28.9 s | 6% | 29.4 s | 582 s | 7% | 588 s |

The first doubling gains 15%, and each later one 3 to 5%. We had expected 25 to 65% from two doublings, as an earlier model gave. Copies have since become durable, and late ones
move to quicker machines, which had already taken most of that. More shards also cost something: at 200 GB, shards spent about 180, 290, 470 and 830 shard-seconds short of a copy.

On 30 real machines with 9 GB each, one run apiece, 256 shards took 46 s with 31% of it in the last 1%. With 1,024 it took 42 s and 12%, but the p99 before the drain was
48 ms against 33 ms, both with debug logs on. So `auto` splits at a mean of 256 MiB only until there are 10 shards for each member, and after that at 4 GiB. On 90 members that gives 1,024 shards at 9 GB each, and
2,048 at 200 GB. The second threshold rests on the simulation alone.

## On real processes

These are single runs of a debug build, on a 32-core VM at a load of 55 to 180, with homes in memory.

| Case | Result |
| --- | --- |
| 16 shards to 64 on 5 members, 1.44 GB with replicas, 2,000 requests/s | It converged in 0.57 s and moved no bytes. The longest stall was 126 ms, and the p99 of those 6 s was 63 ms against 1.7 ms. No answer was wrong |
| Its sizes | Members reported 1.50 GB just after, and 1.45 GB twelve seconds later. The home took 1,635 MiB before, 1,957 during the trims and 1,710 after |
| A cluster of 5 that b02935d made and loaded, grown to 90 under load | It converged in 6.7 s with 512 shards. Every member led 4 to 7 and held 16 to 18. It moved 383 MB, where the newcomers came to hold about 350 |

We didn't find out how the 63 ms divides between the epoch changes, dividing the memtables on the event loop, and the trims.

A sweep of 32,400 ordinary seeds, about a third of them with splits, and 6,120 aimed at the four guards found nothing wrong with a split.

## Trims, and a slow bulk load

Loading 9 GB a member on 90 machines took 227 s, against 146 for `b02935d`, and we suspected splits, receipts and the gateway's hop. None of them slows a load. On 30 machines it took
127 s with `b02935d` and 129 to 144 s in four later runs, the quickest of them with splits. On one machine both versions' members used 30 s of processor and wrote 6.5 to 6.7 GB for 1 GB of values.
The slow run was slow from its first seconds, long before any split. Its machines were half idle, two members' disks took 2 to 3 s to sync, and a loader with a fixed window waits for the slowest member.

The machines' counters showed a different cost. The shards split near the end of the load, and every member then read and wrote 150 MB/s for most of a minute, all through the shrink. A shard of 256 MiB has one table
in each run, so trimming the tables that cross the boundary wrote everything again.

| Option | Verdict |
| --- | --- |
| Put trims off while copies run | Not built. A half would be shipped with its sibling's rows |
| Split earlier, while there is less to trim | Not built. It only moves the work, and doesn't help a cluster that grows |
| **A merge of 8 MiB or more starts a new table where the shard would split next** | Chosen. It costs one more file in each large run, and no change of format |

Splitting 24 shards of 46 MB on 5 members wrote 3,340 MB before and 675 MB after. What is left is the runs that no merge has made yet, whose size doesn't grow with the shard's. Trims that a copy
waits for now also go before merges.

## What is left

- A primary answers the writes that were open at a fork only when the new epoch is active, so it waits for one commit of the coordinators. If they lose their quorum just then, those shards wait for it.
- A source that has no room for a trim, or is merging the same run, sends its sibling's part of two tables in each run.
- The simulator raises numbers and forces splits. The policy of `auto` is tested on the operator's model and on real processes.

## Bytes moved right after splits

On separate machines a shrink moved 1.00 times the least with a fixed number of shards, and 1.05 and 1.08 with `auto`. We found three causes on one machine, and didn't measure their shares of those two runs.
The figures are from a debug build with homes in memory, at a load of 70 to 130, with one run for each number.

**Late sizes made placement level an even cluster.** See [placement](placement.md#data-that-moved-for-noise).

**Splits went on during the drain,** and each threw away its shard's copies under way. Now a resize marks no leaver and adds no member until its splits are done, and later splits wait for
the moves. Keeping a parent's half-copied files for its halves would have needed no order, but the two halves may be planned for different members.

| 800 MiB of values, capped | Before | After |
| --- | --- | --- |
| 15 members to 9, with no split | 1.006 | 1.005 |
| The same, and 32 shards to 64 in one request | 1.13 and 1.23 | 1.004 |
| 5 members to 90 with `auto`, so 64 shards to 512 | 1.13 and 1.14 | 0.999 |

Splitting 64 shards into 512 took 1.1 s.

**A source waited only 2 s for a trim,** and then sent the tables that the half shares, which after three splits are eight times its own rows. A background merge, which yields to clients, could hold the lane for that long.
Trims that a copy waits for now have a lane of their own. The source waits for as long as trims get on, and tells the receiver so twice a second. A cluster of 5 that `b02935d` had loaded, grown to 90 on two cores,
moved 1.30 times the least in 16.2 s before, and 0.999 and 1.002 in 12.7 and 14.0 s after.

The first version wanted progress every 2 s, and still shipped four times the least when reads were slowed: a trim's end counts no rows. It now gives a running trim 10 s. Sending a shared table's own rows
in place of its bytes was not built, since rows can't be resumed after a restart.

Both clusters, the one created with 5 members and the one stored by `b02935d`, ended with 512 shards. With no cap and cores to spare, each member held 16 to 18 replicas and led 4 to 7.
Under a cap or on two cores, late copies were passed between receivers, which left 13 to 20 and 9 to 22. Since that was stopped for a growth within one machine, they leave 17 to 18 and 16 to 18.

## Bytes moved while trims are slow

`halves_are_copied_without_their_siblings_rows_however_long_the_trims_take` slows every trim, and moves 4.7 times the least without the wait. With it, the test passed 8 times in 8 in memory,
but on a busy disk it failed 4 times in 9, at 1.02 to 1.07 against a limit of 1.02. Running four to seven at once, with the logs kept and the leader's decisions printed, showed two causes.

**A copy that waited for its source's trim looked late.** It counts as shipping from its request on, so its rate was measured as 1 byte a second. It had no bytes to lose, so it left its source at once, for
another that had to trim as well. In each of three failed runs the leader called a source slow 171 to 178 times, and all but two at most of those came before any offer of files. Some trims ended while the
new order was on its way, and what crossed meanwhile was lost: 2 to 7 copies ended early. No copy changed its receiver. Now a copy's own rate is measured only from the offer on, unless its source has shown no progress
for a second. So a source that hangs before its offer is still left, a second later than before.

**Members joined between two splits.** With the first cause gone, two failed runs had copied their shards when there were only 8 or 11, and split them afterwards. One then moved three halves
again, and the other lost part of a large copy. A shard counts as unwritable once its epoch change has lasted a second, which a split's does on a busy disk. Splits wait for a whole cluster, so none was due, and the operator took that for
the newcomers' turn. A probe in a third caught it at 11 shards of 40, with 4 changing and three copies of each. Now the splits keep their turn through an epoch change, if every shard has its three copies and
nothing is blocked. A cluster that lacks a copy still gets its newcomers at once.

| On the real disk, debug build, at a load of 40 to 160 | Passed | Failures, over the least |
| --- | --- | --- |
| Before | 1 of 4 | 1.023 to 1.042 |
| A wait for a trim isn't slowness | 10 of 13 | 1.028 to 1.066 |
| And splits keep their turn | 21 of 21 | |

We had also guessed that a source merged between two attempts, or that the least was measured wrongly. Neither was needed to explain a failure, and the test is unchanged.

The wait still lowers the measured rates of the receiver and the source. Leaving it out of those would change the time left in every drain, since every copy waits a little for its offer, so we didn't try it.
A receiver also remembers an earlier source's offer, so a wait for a second source's trim counts as slowness, three times at most.
