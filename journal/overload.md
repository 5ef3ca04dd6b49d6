# Overload, and restarting 3,600 members

**Problem.** After every pod of 40 clusters of 90 was deleted, the last shard took writes 32 s later. On a machine busy with other
work, the same benchmark never got that far: within seconds of the shrinks starting, the load average was 6,000, most clusters
had no leader, and they stayed so. Every figure here is from one run on 32 cores that other work also kept busy, with the volumes
on tmpfs unless a disk is named. The detector of congestion described here was later replaced: see [health.md](health.md).

## The loop

A member has under 1% of a core there. Once answers were 1 s late, primaries reported their replicas, the leader changed epochs,
stand-ins added connections, and more answers were late. A starved leader missed its heartbeats, so it was replaced, and every
member registered again. Members that heard no pulse dialled the coordinators, among them the slow leader, and dialled it again
every 19 ms. In one cluster's logs of 2 minutes: 757 stall reports acted on, 717 proposals replaced, 232 copies made.

| Option | Verdict |
| --- | --- |
| Longer timeouts for everyone | Misses the 2 s failover on a healthy cluster |
| Scale timeouts by how late heartbeats are | A starved leader can't measure that: it excuses its own pauses |
| Lower the members' priority | Needs no privilege, but they would lose to every other program |
| **Judge by the pattern of complaints** | Chosen. A fault involves few members or zones; overload involves all |

Around that, each timer that fed the loop now backs off on evidence of its own: the followers' election timeout, the members'
search, the ticks, and a primary's probes. The next run finished, and was writable 16.6 s after the deletion.

**A wrong guess:** that a primary which reports *itself* must always be believed. On a crowded disk the fleet collapsed again, with
9,609 such reports against 407 about others, and probes every 200 ms for syncs that were merely queued took all the cores. Now
those reports count as congestion too, and complaints must last 30 s, where the first version asked for 8. On the same crowded disk
the drains then went on steadily. The benchmark still failed there, twice: the request to delete the pods timed out. The second time, the
orchestrator's sync was seen waiting in the kernel's writeback throttle. [crowded-disk.md](crowded-disk.md) has the cure.

The price: faults in three or more zones that leave the members in touch with the leader look like overload, and waited 30 s.
[slow-replicas.md](slow-replicas.md#scattered-faults) narrows that.

## Where the time goes

The profile is flat. Members' wake-ups dominate, at about 100 µs each with cold caches.

| Change | Effect |
| --- | --- |
| No huge pages until a member has data (clearing them was 5% of the profile) | An idle member: 6.7 to 1.7 MiB. An agent: 44 to 12 MiB |
| Heartbeats answer the leader's pulse | A leader of 90: 2.9% of a core, to between 1.9 and 2.3%. An idle member's gain is within the noise |
| A route is broadcast only if its primary changed, and routes travel in runs | A restart's traffic at 90, 300 and 1,000 members: 4.6, 26 and 150 MB, to 4.5, 18.5 and 100 MB |
| Niceness -15 for coordinators, where allowed (these runs were root's) | The slowest `status` or dry run in a 1,000-member shrink: 2.8 s, to 1.0 and 1.5 s |

Three runs were writable after 16.6, 22.6 and 18.7 s. The pods used about 300 s of processor time until then, much of it on the drains
that the first clusters had resumed, so about 10 s is the floor as things stand. Holding copies after a slow roll call was tried
and taken out: most leaders are elected after their members have started, so it seldom applied. In the last run, four agents of 15 noted a start up to
10 s after it happened, which probably kept two clusters' coordinators from learning each other's addresses.

At 90 members the same path takes 160 to 190 ms from the deletion to the last pod's start, and 30 to 90 ms from the last store's
opening to convergence. The rest is log replay.

## Further changes

`ebb measure control-plane` on ext4, one run at `9df5501` and one at `49732be`, with other work on the machine:

| | Before | After |
| --- | --- | --- |
| A restart's traffic at 90, 300 and 1,000 members | 3.3, 15.7 and 85 MB | 3.5, 13.7 and 46 MB |
| An idle leader at those sizes, of a core | 2.3, 5.0 and 15.8% | 1.6, 4.2 and 12.1% |
| Another coordinator | 0.30 to 0.32% | 0.11 to 0.13% |
| Any other member | 0.074 to 0.083% | 0.042 to 0.047% |

**Restart traffic grew 25 times for 11 times the members,** because each was told of every other at about 40 bytes, mostly a boot id, and
then told again by the next broadcast. Telling a member only of its partners would be linear, but any member must be able to give a client
the whole map. So it still hears of all, but of a boot only where they share a shard, and a stranger costs 4 bytes. The square term remains; the
total now grows 13 times.

**An idle coordinator was over a member's budget of 0.2%,** woken by ten heartbeats a second. A longer election timeout would have slowed
failover. Instead the leader of a cluster with no changes and no clients sends one every 300 ms and says so, and followers sleep through
the ticks between, with the same 0.7 s timeout. The leader itself stays over the budget: it exchanges four messages a second with every
member, and fewer would delay noticing a frozen one.

**Holding drains after a restart came back.** The first version went by a slow roll call, which seldom applied. This one goes by how
long the shards take to serve after the election: beyond 1 s, drains wait six times the excess, for 12 s at most. A fixed pause would cost
every lone cluster, which returns in under a second. Its effect was not measured apart from the changes in [crowded-disk.md](crowded-disk.md).

**A wrong measure.** A process's CPU time was summed over its living threads, so an agent whose idle workers ended during the survey
seemed to use nothing. The benchmarks now read the process's clock. The table above used the old sum, for members, whose threads last.

## A shrink that destroyed no volume for 50 s

It didn't recur in three 1,000-member shrinks, and no ticket was refused in the two where that was counted. But the first volume went only after 30 to 37 s, of 46
to 55: a leaver's proof needs every shard that it held to be off *all* leavers. When the drain took 96 s (see
[drain-pacing.md](drain-pacing.md)), 50 s with none would have been normal. That is an inference; the old run's logs are gone.
A proof for 400 leavers at once fitted in its ticket on 6 cores.

## Two hung disks passed for congestion

The [independent check](independent-check.md) saw 7 of 32 shards stall for 25 s, when two of ten disks hung as a shrink began. Each hand-over that named one of them
made no progress, and was counted as a complaint about its own primary. Three such primaries and the two hung members made five complaints with nobody in common, which
is the sign of overload, so the leader waited 30 s. A stuck epoch that names one of a few waiting disks is now no complaint. The model had missed it because its hung
disks didn't hold up epochs. It now has a case in which they do, which fails without the change.
