# How a drain ends, and how long it says that will take

## The problem

On 30 machines a shrink ran at a steady 3.6 GB/s and then took 12 s for its last 19%. In other runs one receiver went on alone for 17 s, and for 36 s in a
repair. The time left was 40 to 70% off, and a dry run said 117 s for a shrink of 41.

The machines' own counters showed that they differ more than a plain copy had suggested. Under the clients' load, survivors received between 80 and 400 MB/s. The
fixed delays were small: the deletion of every pod cost about 1.5 s of copying, and `converged` came within a second of the last byte.

## The simulation

`ebb-drain-sim` now has machines from 0.35 to 1.65 of 240 MB/s, whose speed drifts by 12%. A pair of machines carries 50 to 230 MB/s however many streams it has, a
byte sent costs 0.7 of a byte received, and progress is counted only when it is synced. All figures here are for 90 to 54 members of 9 GB with 1,024 shards and every pod
deleted, as the mean of 4 to 8 seeds. Differences under a second are noise.

With the narrower spread of 0.58 to 1.42, and four streams:

| One change | Seconds | The last 1% |
| --- | --- | --- |
| None | 40.2 | 12.7% |
| Survivors as sources cost 1, 2.5 or 5 times a leaver, not 1.5 | 40.3, 42.5, 42.0 | 12.3, 10.8, 9.7% |
| Six streams | 40.2 | 12.8% |
| 2,048 shards | 38.6 | 9.4% |
| Pass on a waiting copy for any gain | 39.2 | 10.5% |
| Streams of one pair don't share a limit | 36.8 | 8.5% |
| **A receiver's shards come in runs a sixth as long** | 37.0 | 9.1% |
| No runs at all | 36.7 | 8.8% |

Placement kept shards with the same replicas together, so that a member has few peers. A receiver therefore took nearly everything from two or three machines. Short runs raise
a survivor's peers from 18 to 21, and no runs to 35. Runs are now cut only when they are over 1 GiB, so small clusters keep their few peers.

From there, nothing that we tried in the choice of shards and sources gained much:

| One change, from 37.0 s | Seconds |
| --- | --- |
| Start the last copies early, by three rules | 37.6, 39.2, 39.4 |
| Prefer shards whose leavers have most left | 37.5 |
| Weigh a source by how its streams compare with others, not by a threshold | 38.7, 37.6 |
| Never move a begun copy | 37.8 |

| With the wide spread, from 43.9 s | Seconds |
| --- | --- |
| **Choose among 32 shards, and count a second stream on one pair as three** | 42.4 |
| And take first the shards whose sources are weakest | 42.2 |
| And cap the streams of a source that has proved slow | 42.4 |
| Streams in proportion to the receiver's speed | 44.6 |

A copy is one stream between two machines, and takes 5 s on a slow pair. That is an eighth of this job, and no order of copies hides it. The last 1% stays at 9 to 12% of the time
with 23 copies a survivor. Only smaller shards would bring it to 5%. A copy can't come from several sources, since replicas' files differ.

## Eight streams

Real machines took twice the streams for little latency. In the simulation that made the job longer, 45.2 s with 16% for the last 1%, because eight begun copies are a third of
a receiver's share and can't be passed on cheaply. A receiver now has no more streams than half its waiting copies, and four at least, which gave 43.0 s and 13%.

On a shared machine the member with most left then took eight of the machine's streams, and left others with none. A test of the model found that.

## A receiver that nobody could relieve

Three rules kept waiting copies where they were.

- **Repairs never moved.** A waiting one now can. After a zone's loss the repair ended after 56 s, against 68. Of those, 22 are the wait for the members to return. Each shard then has two
  sources and every machine both sends and receives, so a receiver gets 73 MB/s, half of what it does in a shrink.
- **No member may pass 113% of its share, or of its zone's mean.** Taking a shard from a slow member lowers that mean, so quick members at the limit forbade any move out of their zone. We think that this is what
  held the real shrink, but the logs don't say why a move was refused. A receiver that has been far behind for 2 s may now go to 52%, and others to 128%, which is inside what is tolerated at rest.
  A simulated 30 to 18 went from 43.2 s to 40.8, together with the eight streams, and growth from 69 s to 62. The price is a fullest member at 1.2 of the mean, against 1.14. If the members change
  before the drain ends, that is levelled at once: with a machine destroyed midway, bytes moved rose from 1.035 to 1.074 times what the survivors gained.
- **A newcomer must still get half its share,** so the slowest newcomer decides a growth. We tried calling off its moves, and leaving the replicas where they were, and also short runs for newcomers. Together they gave 57.5 s
  against 57.8, since the floor binds first. Neither was kept.

One seed never ended. A copy from a slow source made its receiver look slow. It moved before its first sync had shown any bytes, and so on for ever. The earlier simulation counted bytes as they arrived, and hid that. A shard's
begun copy now changes its receiver once at most.

With eight streams, one source held to 40 MB/s cost 1.18 times, and a test failed. A late copy left its source whatever the others were like, and never went back, so in the tail copies were driven from busy
sources onto the slow one and stayed there. A copy now leaves only for a source that promises to be quicker, and may return, three times at most. With 2,048 shards that gave 39.6 s, from 41.3, and 42.6 with the slow source.

## The pace sat at its floor

On real machines the pace sank as the shrink advanced, while the copies' rate fell too. Survivors were taking on 1.67 times the clients, and the pace took that latency for the copies'. The first
release had allowed for this and the rewrite had lost it. Calm latency is again scaled by the machines in use over those that stay, up to 1.5.

A cluster with under 80 requests a second had no calm figure, and stayed at its first pace, which is half. That showed as 41.5 s against 37.0 when we lowered the simulated writes to save time.

## One machine

`ebb demo --members 90 --to 54 --rate 150000` on 32 otherwise idle cores. We had taken its worst window, 820 to 870 ms against 480 to 705, for the pace. That window holds the deletion, and measures the outage of about a second:
635 and 979 ms for `b02935d`, and 750 to 1,073 now. The copies' own effect shows in the write p99 of the worst half second:

| 2 GiB, just after loading | Shrink, s | p99 before, ms | In the first 1.5 s | Later, apart from the outage | Seconds over 400 ms at the outage |
| --- | --- | --- | --- | --- | --- |
| `b02935d` | 27.6, 12.2 | 74, 99 | 100, 106 | 124, 88 | 1.5, 0.5 |
| A copy under 16 MiB is part of a stream; 12 streams at least | 6.2, 6.3 | 88, 84 | 569, 492 | 170, 255 | 2, 1.5 |
| Under 2 MiB; 12 at least | 10.2 | 81 | 377 | 168 | 1 |
| **Under 2 MiB; 6 at least** | 11.9, 8.6 | 71, 124 | 414, 239 | 135, 135 | 1, 1 |

Shards of 4 MB had counted as a quarter of a stream, so 64 copies ran at once. We first blamed them for the whole spike at the start, most of which had the cause in the next paragraph. With 8 GB, and 20 s of load first, both floors took 35 s. The first half went in 7 s at a p99 near 50 ms, from 33 and 39 before. From 70% on,
both ran at about 150 MB/s, with a p99 of 120 to 250 ms for six streams and up to 1,556 for twelve. That looks like the disk's slow state ([what-limits-the-drain.md](what-limits-the-drain.md)), but we didn't trace it.

Every run also had 200 to 680 ms in its first second, even under a cap of 1 MiB/s. The logs of a real run showed the coordinators' leader stepping down 20 ms after it had planned the shrink. A change of primary holds
requests until it is activated, so two fifths of the shards waited for the next leader. Leavers now keep their primaries for up to a second if the leader is about to go. On a busy machine, with 45 members, that
spike was 230 to 434 ms in six runs before, and 81 to 205 in three after.

## A pause

`ebb pause` withdrew the orders of unfinished moves, and a receiver keeps files only for as long as it has an order.

| Option | Why not, or why |
| --- | --- |
| Withdraw the orders, and keep the files for a while | The leader must remember each source through an election, and files need a time limit |
| Stop the streams, and change nothing else | The primary holds its log for the copy, soon finds it outrun, and lifts the cap |
| A flag in each order | It changes a stored format |
| **Tell members of the pause, and have them treat a whole shard's orders as asleep** | No log is held, and no learner is served. The files stay, and a resume is like a restart |

A source doesn't merge the files that it has offered for as long as the pause lasts.

## The time left

It was the bytes left over the rate. The leader now also says when the slowest running copy will end, since the last copies will be like those, and when the slowest receiver will, if six rounds
of reassignment have failed to relieve it. With only the first of these, a real growth was foreseen within 15%, and a real shrink 25% short in the median. A deletion can't be foreseen, and a shrink's rate falls as survivors
take on clients. The simulation, with the mean rate so far in place of the operator's, gives 0.75 to 1.34 of the truth at the worst moments of a shrink, and 0.6 to 1.8 in a growth.

A dry run took 50 MiB/s for each member, which was three times too little on separate machines and four times too much on one. It now counts machines, adds the time of one copy, and goes by the last drain that kept its receivers busy. The first
version learnt from a growth and promised 15 s for a shrink of 35 without its tail, so a newcomer counts as one and a half receivers. On a cluster's first shrink it was 8% off.
It then took the trickle of a drain's tail for the rate, and promised an hour for a minute's work. A rate now counts only while most receivers have copies running and waiting.

## Where it stands

In the simulation, with the wide spread. Six seeds at 9 GB a member and 1,024 shards, and two at 200 GB and 2,048. Every pod is deleted at half, apart from the zone's loss.

| Case | Seconds | MB/s into each | Bytes over the least | The last 1% | Fullest member |
| --- | --- | --- | --- | --- | --- |
| 9 GB | 43.6 | 139 | 1.003 | 14% | 1.21 |
| One source at 40 MB/s | 46.0 | 132 | 1.005 | 15% | 1.21 |
| One receiver at 40 MB/s | 43.6 | 138 | 1.005 | 14% | 1.24 |
| 2,048 shards | 39.5 | 152 | 1.002 | 11% | 1.17 |
| A receiver destroyed a third of the way | 54.9 | 110 | 1.071 | 13% | 1.16 |
| Growing 54 to 90 | 62.4 | 141 | 1.027 | 20% | 1.29 |
| A zone lost, with 22 s of waiting | 55.3 | 73 | 1.000 | 9% | 1.14 |
| 200 GB | 838 | 159 | 1.002 | 12% | 1.28 |
| One source at 40 MB/s | 948 | 145 | 1.004 | 15% | 1.28 |

A plain copy between the same machines, with all its streams running to the end, has 1.53 times the total rate at 9 GB and 1.25 times at 200. Before a late copy had to find a quicker source, the last row took 2,190 s.
The sound job at 200 GB took 804 s then, so that rule may have cost it something; two seeds can't tell.

The first row is hardly better than the 43.9 s that the wide spread began with. What was gained is in the bad cases, and on real machines in the pace, which the simulation seldom lowers.
On one machine, reassignment had left newcomers with 9 to 22 replicas where the plan gave 17, for lateness that was their sources'. A move that only evens members out is no longer passed between members of one machine.
