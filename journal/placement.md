# Placement and scatter

## The problem

A shrink should copy the leavers' bytes and no others, even if every pod is killed halfway, and should end
with even members. It is over when the busiest survivor is done, so an uneven plan is also a slow one.

## Where the plan lives

| Option | For | Against |
| --- | --- | --- |
| A hash of the shard and the member list | No state | Knows nothing of sizes or capacity, and with 34 replicas a member, chance alone is far from even |
| Choose each move when a slot is free | Always up to date | The last choices find only full zones. A dry run can't say what will happen |
| Plan everything, in the leader's memory | Even, and a dry run is exact | A new leader must guess whom a half-done copy was to replace |
| **Plan everything, and commit it** | The same, and it survives the leader | Three ids a shard in the map |

Only the last was built. Committed homes turned out to do a second job. A stand-in, a returning member, a
repair and a drain are all "this shard isn't at home", so one function picks every epoch. Pausing needs no
code in the scheduler either: it is a plan in which leavers may keep what they have.

A new plan starts from where the data is, not from the last plan. That is what makes a cancel cheap.

## Scatter

*Width* is the number of members that each one shares shards with. Figures are from the model in
`crates/director/tests/model`: 90 members shrunk to 54, 1,024 shards of 64 MiB, 150 MiB/s into each member,
no limit on what a member sends.

| Width | Peers when new | After the shrink | Sets of 3 members that hold a whole shard | Most primaries after a crash, over the mean | Repair of one member |
| --- | --- | --- | --- | --- | --- |
| 2 | 2.0 | 7.2 | 30 | 1.48 | 1.33 s |
| **4** | 4.0 | 9.3 | 60 | 1.30 | 0.91 s |
| 8 | 7.5 | 12.1 | 118 | 1.22 | 0.48 s |
| 16 | 14.7 | 18.4 | 240 | 1.13 | 0.48 s |
| 64 | 32.8 | 33.9 | 952 | 1.13 | 0.48 s |

Width made no difference to the drain, which took 1.08 to 1.13 times the ideal. Narrow means fewer messages,
and fewer ways for three failures to take every copy of a shard. Wide means faster repair, and a dead member's
load spread thinner. We took 4: at 2, one crash gives two members half as much work again.

On real processes: 90 members on one otherwise idle 32-core machine, 100,000 writes/s, two runs of each. CPU is
the whole machine's, the load generator included.

| Width | Shards | CPU for each write | Write p50 |
| --- | --- | --- | --- |
| 2 | 1,024 | 126 and 123 µs | 24 and 25 ms |
| **4** | **1,024** | 138 and 135 µs | 26 and 27 ms |
| 16 | 1,024 | 146 and 158 µs | 37 and 29 ms |
| 64 | 1,024 | 160 and 164 µs | 34 and 33 ms |
| 4 | 256 | 123 and 145 µs | 29 and 18 ms |
| 4 | 4,096 | 146 and 179 µs | 25 and 12 ms |

So width 4 saves about a sixth of the CPU of random placement, which is less than we expected, and width 2
would save a tenth more. The runs with other shard counts differ too much from each other to say more than
that 4,096 costs some CPU. A first try, on a machine busy with other work, gave 91 to 125 µs in no order.

These figures are from before [cells](replica-sets.md), when each shrink and each repair added peers for good.

## Shards a member

The same model and the same bytes, at width 4.

| Shards | For each member | Fullest member over its zone's mean | Drain time over the ideal | Bytes moved over the least, with a kill halfway |
| --- | --- | --- | --- | --- |
| 128 | 1.4 | 1.21 | 1.40 | 1.50 |
| 256 | 2.8 | 1.08 | 1.26 | 1.15 |
| 512 | 5.7 | 1.06 | 1.09 | 1.14 |
| **1,024** | 11 | 1.03 | 1.09 | 1.05 |
| 2,048 | 23 | 1.04 | 1.12 | 1.01 |
| 4,096 | 46 | 1.03 | 1.24 | 1.00 |

With few shards, a copy that is cut is a large part of the whole. With many, each is so short that the commits
around it show. The default is 8 to 16 for each member.

## Wrong guesses

- **One primary for a whole run of shards** was meant to give each primary two followers. It saved nothing
  (3.96 peers against 4.0), and the busiest member led 1.23 times the mean. Taking the least busy gives 1.14.
- **Runs of a fixed length** left a remainder for every member, and 6.1 peers where 4 were asked for. Cutting
  each group into equal runs, and letting a member go 3% over its quota, gave 4.0.
- **"Repairs first" in each member's queue wasn't enough.** With a dead leaver holding a fifth of the bytes,
  63% of the drain was over before its shards were whole. Many of the "repairs" went to the zone of another,
  live leaver, and so replaced a good copy without adding one. A copy now counts as a repair only if it adds a
  zone, and repairs go to as many members as can take them.
- **A stand-in that was filled kept its place**, as intended, but nothing planned again afterwards. On real
  processes, after two of five zones had been down for 4 s, one zone held 104 of 128 shards where 77 is even.

## Cost

The director's own work in the model, optimised build, one run (`SIZES=90,300,1000`, see
[placement](../docs/internals/placement.md)).

| Members | Shards | One observation | Dry run | Mass restart | Shrink by 40% | Sent to members in a mass restart |
| --- | --- | --- | --- | --- | --- | --- |
| 89 | 1,024 | 0.5 ms | 1.5 ms | 18 ms | 54 ms | 2,587 messages, 1.7 MB |
| 300 | 4,096 | 3.0 ms | 10 ms | 101 ms | 381 ms | 3,916 messages, 14 MB |
| 1,000 | 8,192 | 9.3 ms | 62 ms | 321 ms | 900 ms | 7,960 messages, 103 MB |

Bytes sent grow with members times shards, because every member is told every route. Messages don't: a record
goes only to those that it names, and routes go in batches whose spacing grows with the cluster.

The leading process of a real cluster, one run each, on 32 cores. Idle figures are from
`ebb measure control-plane` on a quiet machine; the others were taken at a load average of 100 to 170.

| Members | Idle CPU | Idle memory | All idle traffic | Memory after a mass restart | CPU for a mass restart | CPU for a shrink by 40% |
| --- | --- | --- | --- | --- | --- | --- |
| 90 | 2.7% of a core | 5 MiB | 111 kB/s | 11 MiB | 0.12 s | 0.42 s |
| 300 | 6.3% | 21 MiB | 300 kB/s | 37 MiB | 0.34 s | 2.1 s |
| 1,000 | 16.7% | 72 MiB | 935 kB/s | 201 MiB | 1.8 s | 7.4 s |

At 300 members, the largest items in the idle profile were the kernel's, waking the thread for heartbeats.

## Data that moved for noise

A test of a rolling restart now and then saw a few shards copied. We suspected the free space of a busy disk. But its second spec names no number of shards, so it also
splits 16 into 128, and every step of that plans again. Run six at a time on a loaded machine, it failed 10 times in 36. There were several causes, each of which made an even cluster look uneven.

| Cause | Change | Moved without it |
| --- | --- | --- |
| Each shard weighed 64 KiB beyond its size, so two halves outweighed their parent. With 2 MB in all, a size not yet reported mattered too | The slots share 64 MiB, and a half has half its parent's part | 197 kB of the model's 3 MB |
| A size sent just before a split arrived after it, and counted for one half. Neighbouring shards share members, so whole members seemed half as large again | A size names its depth | 5.8 GB of the model's 206, or 2.8% |
| Ten members starting together raced for places in the usage file. One that lost three times reported a disk of its own, and so got twice the quota | It keeps the shared disk's id | 1 failure in 36 was left with the first two fixed. This is its likely cause: the race was shown apart, not in that run |
| A member whose disk a new leader hadn't heard of counted as having an unlimited one | It keeps its present share | Found by reading |
| Sizes include garbage, which comes and goes, and a drain may leave a member at 113% where 115% moves data | While the members stay the same, 50 to 130% is tolerated | 33 GB of 412, when three members' shards swell by 30% in turn |

With all of them, the test passed 72 times in 72 at a load of 70 to 90.

A weight for each slot would have been more exact where shards differ in width. It also changes the first layout of such clusters, and on one of those layouts the judge of health
sidelined a sound member in its own test. Equal weights at each depth keep the layouts, but that false alarm is the judge's and was not caused by the weights.
