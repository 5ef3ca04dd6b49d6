# Planning by real disks

## The problem

Room was judged by `volumeSize`, which nothing compared with a disk or added up over clusters. Outside scripts showed what followed:

- Six members on 480 MiB disks were shrunk to three. The dry run said 0.0% full, and the survivors then refused writes.
- A drain that outgrew its survivors stopped at 97 to 99% of `volumeSize`, where the next writes were refused.
- The limits were six constants in five files, with two different values under the name `DISK_RESERVE_BYTES`. Copies stopped at 95%,
  after the 90% at which everything is merged again and again.
- Deleted data counted for as long as small writes trickled in.

## What a disk's capacity is

Three definitions were considered. Only the last was built.

1. **A share of the file system's size.** A disk that other programs have filled to 90% would refuse a 1 MiB cluster with 25 GB free.
2. **One cluster's data plus the free space.** It needs nothing shared. But with 40 clusters on a disk, each leaves 15% of its own
   fortieth, so together they stop at under 1% free.
3. **All clusters' data plus the free space**, less room for logs and one merge. Other programs make the disk smaller, and the same
   percentages serve disks and volumes. It needs the sum over all clusters on a file system.

Members publish their usage in one file in the machine's memory. That works while the orchestrator is down, and covers hosts that share a
file system. Each writes its reservation and then reads the others', so no lock is needed, and a stopped process can't hold one.
Reserving with `fallocate` would have needed no shared file, but on tmpfs it costs as much as the copy, and ZFS lacks it.

## Who has the last word

Plans are made from old figures, by several leaders at once, so only the receiver can make a limit hold. In the simulator, with other
clusters copying onto the same disks, 22 of 150 seeds filled a disk when receivers reserved nothing and every leader still checked first.
With reservations, none of the same 150 did.

The drain that now and then passed `volumeSize` had been blamed on sizes a heartbeat old. Reading the code showed a second cause: a copy that
had arrived but wasn't yet in the epoch counted neither as running nor as held. Both are closed. Their shares of the fault weren't measured.

Admission stores its forecast with the cluster, as claims. Working out every other cluster's future at each request would need all of them
to answer. Claims also hold the operator to the leavers that the request printed, which a choice by free space otherwise wouldn't.

## Results

From the debug build, on tmpfs, one run each.

| Case | Before | After |
|---|---|---|
| 6 to 3 members, onto disks that are too small | Accepted, and writes refused | Refused, with a size that fits |
| Data grows by two thirds during a drain | Stopped at 97 to 99% | Stopped at 84%; 10 MiB more went in, and none was refused |
| 95% of 470 MiB deleted, under small writes | Still counted after 90 s | Under a quarter after 20 s, and the shrink was admitted |
| Three full disks, with a small and a large empty host in each zone | Not run | The suggested command chose the large ones, and both kinds ended 14.5% full by the forecast |
| Two clusters shrink from 6 to 3 on the same six hosts | Not run | They kept different hosts |

## The cost of planning

`placement::tests::time_to_plan`, in the debug build, one run each at a load of 40 to 95 on 32 cores, with 16,384 shards:

| Change of members | Offers listed once for a run | Also: items by weight, and no trade tried again in a round | Also: a site with nothing to offer a zone is remembered |
|---|---|---|---|
| 90 to 54 | 32 ms | 33 ms | 17 ms |
| 54 to 90 | 5.8 s | 333 ms | 101 ms |
| 1,000 to 600 | 486 ms | 50 ms | 60 ms |
| 600 to 1,000 | 4.0 s | 3.1 s | 220 ms |

The growth to 90 had 88 rounds of two moves each, and each round searched every site again. The growth to 1,000 spent two thirds of its
time looking through shards that could not be offered. The first guess was that they clashed by zone, and remembering that gained
nothing. They were replicas in place, which the first pass may not move at all. With 4,096 shards the last column is 3, 8, 27 and 174 ms.

## Wrong guesses

- Shares in strict proportion to capacity would give a 10 TB disk ten times the requests of a 1 TB one while both are nearly empty. Room
  beyond ten times the mean load now counts for nothing.
- An outsized shard was first judged against the others on its member. A member's only shard then looked outsized, and a cluster of one
  shard stopped refusing writes. Excluding that case failed too: once small shards have moved aside, a hash tag's shard is the only one, and
  14 of 2,000 other keys were refused. It is now judged against the cluster's other shards.
- Repairs were first allowed to ignore the room to merge their own shard. That lets a repair stop the shard's writes, so they no longer do.
- Merging at 10% deleted, to give space back sooner, would write a deleting workload's data 11 times. At 25% it is 5. This is arithmetic,
  not a measurement.

## Left open

A forecast doesn't know how fast data grows, or that a new member's log will take up to 100 MiB.

## The emptiest host is the wrong rule for new members

On 30 machines, a cluster of 30 was created just after another had been destroyed. Twelve hosts got two members and twelve got none,
loading took 330 s in place of 127, and the shrink was then refused for lack of room. Some agents still reported the old cluster's
data, and a new cluster has no size, so adding a member made no host look fuller. Any fleet with one empty host in a zone would have
put the whole zone on it. Fullness now only rules hosts out, at the limit for admission; among the rest, the number of this cluster's
members comes first. Placement already weighs each member by its room, so unequal disks still fill evenly.

## A cost that grew with the square of a machine's members

At first each member read the whole file of usage records twice at every heartbeat. With 40 clusters of 90 on one 32-core machine, idle members
saturated it, and healthy ones were taken for dead. A member without a reservation now rewrites only its own record, and reads the others'
once in 2 ms for each member there, so a machine with up to about a hundred is as before. The free space is still read every time, and that alone decides
when writes stop. The file also never shrank, so later clusters went on paying; its unused end is now cut off.

With 900 idle members and a file of 3,700 places, in an unoptimised build on a busy machine, they used 184% and 175% of a core before, and 125% after.
Reading the file had been the top of the profile, and no longer shows in it.

## Three seeds that filled a disk

Three of about 100,000 seeds broke the check that no copy causes a refused write. We expected a hole in the reservations, and none of the three was one.

| Seed | Cause | Change |
|---|---|---|
| 11028157 | A disk at 91% took a stand-in for a shard larger than its free space. The leader refused that shard's writes for lack of room to merge it, though a stand-in holds only a log | Only a replica with files needs that room |
| 10020400, 11052027 | A disk went back to before a split, once by an old copy and once by a power cut. Its shard's nominal size doubled, and the simulator blamed a copy, since it saw new data only as new shard ids | It goes by bytes |

All three pass on the commit that they were found on, with only these two changes. A later 100,800 seeds filled no disk.

Reading the code for that hole did find one, which the simulator can't show since it always reserves a whole shard. A resumed copy reserved only its
missing bytes, so both the room to merge the shard and its share of `volumeSize` were understated. It now reserves the whole, and counts what has arrived as free.

A test on real mounts then showed a disk with two or three times its data. A new tmpfs had been given the device number of one just unmounted, whose
members' records last 10 s. A disk is now known by its file system's id too.

## Other clusters in the simulator

At first the other clusters were accounts that took room at random, so admission and claims met real races only in hand-written tests.

| Option | Verdict |
|---|---|
| Several whole clusters | Not built. Every check and fault knows members by id alone, and a seed would cost three times as much |
| A second orchestrator for the others | Not built. The main cluster's admission would never see their claims |
| **Two more clusters in the same orchestrator, whose members are only accounts** | Chosen. Admission, the choice of hosts and leavers, claims and reservations are the shipped code |

Their shards are moved towards the forecast by a simple rule of the simulator's, not by the director, and their leavers' volumes are emptied but never destroyed.
In 60 seeds with small disks they had 361 changes accepted and 148 refused for room, and made 1,757 copies. Another 78 copies fitted by figures half a second old, and were
refused by the receiver. The first 4,000 seeds filled no disk. Without reservations, the tenth seed aimed at them does.

## Making room used it up

In an audit on 400 MiB disks, two clusters shrank while members were killed. Drains stopped at 85%, and writes were then refused for 22 s, until the
audit freed space. Clients were adding about 46 kB/s, so they hadn't filled the disks. A leaver had been killed, and 7 MiB of repairs took one disk past 90%.
Just over 2 s later, three disks with 6 to 11 MiB of room had none.

At 90%, shards are flushed every 2 s to find their garbage, on all their holders. Each member had about 22 MiB that was only in its log and memtables. The flush
wrote that again as tables, and the log gave nothing back: its two newest segments always stay, and up to eight older ones are kept to be written over.
So the log could hold 80 MiB that it no longer needed, while the gap from 90% to 100% was under 10 MiB. The 128 MiB for logs doesn't cover this, since writes
stop when that much is still free.

A store that is told to keep shards compact now starts two new segments at once, and keeps no spare ones. Dropping only the spares would have freed
8 of the 24 MiB below. Three members with 23 MiB each were left 131 MiB of disk, which is over 90% full, in one run of each build:

| | Log and spares after the flush | Free on the fullest disk | Writes refused in 8 s |
|---|---|---|---|
| Before | 24 MiB | 107 MiB | 1,955, and it went on |
| After | 0.1 MiB | 130 MiB | 0 |

The tables are still written before the log goes, so a heartbeat that falls between the two can refuse writes until the next one. Ordinary flushes
below 90% also still grow the log to its usual size, which no forecast counts.

The data of a member that is down counts as another program's files until the member is back, so it makes its disk look smaller rather than fuller.
