# Pacing by bytes

## The problem

[The pace](machine-pace.md) counted streams, and its floor of three still filled a link or a disk. On [the rig](rig.md), write p99 rose 6 times beside a disk at its cap. A member's streams
also kept 3 MiB in the network, which is a queue of 25 ms at 1 Gbit/s. They did that by setting their sockets' buffers, which most distributions clamp to 212,992 B, so that one stream got 90 MB/s
at a round trip of 2 ms.

## Why not one rate that follows latency

That was the first design, and these cases ruled it out on paper. Only the last row was built.

| Option | Why not, or why |
|---|---|
| One rate, cut when clients are slow | Latency with another cause sinks it to its floor, and any floor in MB/s is one disk's speed |
| A floor relative to the highest rate so far | A drain that begins with high latency never learns a high rate |
| Take the rate achieved for the capacity | Each end then takes the other's pace for its own limit, and they spiral down together |
| Probe a link until clients suffer | One heartbeat of a full queue is 5% of a window's requests, where the target allows 1% |
| `SO_MAX_PACING_RATE` at the sender | It held p99 in an experiment with a known link. But several senders fill one receiver, which would have to tell each its part, in a new format |
| **A window for links, a ceiling for disks, and a share of both that follows latency** | Each limit rests on what the member measures of its own hardware. Nothing new is sent, so it works beside the last release |

## The window

A receiver clamps its streams' TCP windows to its best recent rate times the round trip plus a short queue. The link can then be full while the queue stays at a third of what clients may gain, or 1.7 ms
for a quick cluster. A sender with many receivers is covered too, since each window is in proportion to what its stream gets. The kernel sizes the buffers.

A stream that begins behind a queue takes that for part of the round trip, and so adds to it. The share multiplies the whole window, so that reverses as soon as clients notice.

## The ceiling

A capped disk shows nothing below its cap. Above it, the kernel's throttle hands out a tenth of a second's bytes and then stalls everything. On the rig, with a cap of 250 MB/s, the slowest read in a heartbeat took
1 to 6 ms at 230 to 245 MB/s, and 75 to 94 ms with no limit. So the rate starts at 120 MB/s, climbs by 15% a heartbeat, and falls back to 94% of where the disk stalled. It found that cap in 2.5 s, and then stayed at
220 to 260, apart from a probe that overshot to 290 after 4 s.

The first version believed a stall only if the log's syncs stalled too. But reads have a cap of their own there, so it let them run at the cap, and clients' reads waited. A stall is now a piece that takes far longer than
the disk's own speed explains, while the rate falls short of the ceiling.

A member without clients has no limits. On the rig, the receivers of the large shard are such members for most of the drain.

## What it gains

The machine had 0.6 to 8% of its processors idle in these runs, and a p99 of 15 to 20 ms before any copy. **So the target of 5 ms more could not be tested.** One run each, with
`--value-size 16KiB --data 400MB --large-size 1.5GB`. None has the later change by which a copy's first reading counts for the proof.

| | Drain, s | Write p99 before; in each 5 s, ms |
|---|---|---|
| `disks`, with a roofline of 6.2 s: streams | 6.3 | 15; 77, 93, 17 |
| Bytes, with stalls told by syncs | 7.6 | 18; 204, 107, 18 |
| Bytes | 8.5 | 16; 259, 45, 19, 20 |
| `links`, with a roofline of 12.9 s: streams | 13.6 | 16; 56, 8, 13 |
| Bytes, the two versions | 13.5 and 14.3 | 20; 127, 19, 24 and 19; 901, 21, 26, 20 |

The climb costs about a second, and staying under the cap 6 to 8%. The first window is the worst with either pace, and has also been 909 ms with the old one. In the run at 259 ms, no member's own tail passed 63 ms then.
We suspect the clients' hand-over from the retired hosts, and have not shown it.

On one machine, only the number of copies paces them, as before. `ebb demo --members 90 --to 54 --rate 150000 --data 2GB --warm-up 5s`, alternately on 32 idle cores, took 10.6, 27.0 and 22.6 s before this change,
and 16.8, 24.4 and 21.9 after. Four of the six runs began with a p50 of 0.6 to 2.5 s, so they say nothing about latency, and can't tell the two apart.

## At 7.2 TB

`ebb-drain-sim --speed 1100 --pair 600 --spread 0.1 --writes 50`, with every pod deleted and whole sets leaving, one seed each. These have all of this release's changes to the shrink, and the times include the proof.
The simulator runs the shipped ceiling, but its links have no queues, so it says nothing about the window. These runs had no limit on reading a copy back but the machine's and the disk's.

| | Seconds | Target | Bytes over the least | The last 1% |
|---|---|---|---|---|
| `--link 1195`, where the leavers need 167 s | 178 | 210 | 1.000 | 4.8% |
| The same, with `--slow-source 100` | 181 | 210 | 1.001 | 4.1% |
| `--disk 250` | 1,346 | 1,380 | 1.001 | 8.1% |

**With that limit** (`--read-back`, 1,000 MB/s shared among a member's copies), the first two rows take 209 and 234 s. With the changes below they take 210 and 240, and the disks 1,375. So the second target is missed.
We first blamed those changes for the 30 s, and only then ran the code before them. At a third of the size the copies keep the leavers' links full, apart from the deletion and the tail. What the rest of the time goes to at full size wasn't traced.

## Noise passed for a cap

On a crowded machine, the rig's large copies stayed at 70 to 90 MB/s under a cap of 250, and the shrink took 3.4 times its roofline. Any stall lowered the ceiling and shortened its steps, so a few hiccups
held it down for good. Between real machines, a leaver whose neighbours took half of its processors sent at 35 MB/s, which fits but wasn't traced.

`experiments/drain/ceiling_model.py` has a disk with a cap of 250 MB/s, which also stalls for about 15 ms at random. Each cell is the share of the cap that a rule gets, and the percent of the time in which the cap delays a sync.

| Random stalls a second | 0 | 0.5 | 2 | 8 |
|---|---|---|---|---|
| Any stall counts, as before | 0.99; 0.6 | 0.89; 0.7 | 0.33; 0.0 | 0.18; 0.0 |
| Go faster after a stall, and count it only if it can't be made up for | 0.95; 2.5 | 0.94; 2.5 | 0.94; 1.6 | 0.70; 0.3 |
| Two stalls in a heartbeat count | 0.99; 1.2 | 0.99; 0.7 | 0.95; 0.6 | 0.20; 0.0 |
| **The same, if they also outlast those at safe rates** | 0.99; 0.9 | 0.99; 0.9 | 0.96; 0.8 | 0.39; 0.1 |

Making up for stalls is the most robust, but it drives the disk into its cap to tell. Two other rules took the longest stall at a safe rate for the noise, or the longest that a thread overslept. Both hid the cap behind
that figure, and delayed syncs for 5 to 20% of the time. A very noisy disk still gets under half of its cap.

A restart used to forget the ceilings. Between 30 real machines, receivers took 49, 105 and 187 MB/s in the three seconds after every pod was deleted. They are now kept among the marks, with the link's rate.

## The window had three leaks

`ss` showed them, on links of 25 MiB/s.

- A stream that began beside others had a least round trip of 2 to 4 ms, where the link's was 0.01. Its window grew by the queue that it had met. The least round trip is now kept for each source.
- The kernel lifts the clamp whenever it enlarges the buffer, and we set it again only after a piece of 1 MiB. One stream had 142 KB where the others had 10. It is now set after every read.
- Eight streams at the floor of six segments were 2.7 ms of queue. The floor is now four.

With processors to spare, `automatic_pace_fills_the_links` passed before (1.5 to 4.0 ms) and after (1.9 to 3.8, 2.2 to 5.1, and 2.0 to 4.6), so **these runs show no sure gain**. Starved of them, a debug build
still failed it (6 to 56 ms), with its links 61% used. By the code, a low share also passed for a slow link where the round trip is long, and the two spiralled down. The link's rate now fades only while the window isn't what holds it.

## On a quiet machine

`ebb-measure rig disks --value-size 16KiB` and `rig links` ran side by side on 32 idle cores, with the builds alternating. *After* has the new ceiling, the least round trips, and copies that are
[read back as they arrive](#reading-back-as-the-bytes-arrive). It lacks the clamp after every read, and the ceiling's limit of 1.3 times the highest rate. The first run before met a contended host.

| | `disks`, before | After | `links`, before | After |
|---|---|---|---|---|
| Time over the roofline, for a target of 1.25 | 1.53, 1.38, 1.27 | 1.28, 1.28, 1.26 | 1.14, 1.07, 1.07 | 1.06, 1.07, 1.06 |
| Write p99 before, ms | 13.7, 3.9, 3.5 | 4.3, 3.7, 4.1 | 8.3, 5.8, 7.5 | 6.1, 6.4, 6.8 |
| The first 5 s, over that | 3.3, 6.6, 8.6 | **16, 16, 20** | 12, 15, 120 | 149, 4.6, 3.1 |
| The second 5 s | 1.9, 2.6, 1.6 | 3.5, 3.6, 1.7 | 8.1, 2.8, 2.4 | 2.9, 2.7, 2.1 |
| The worst later window | 1.0, 12, 1.3 | 1.2, 2.2, 1.4 | 1.5, 1.7, 1.2 | 1.5, 1.5, 1.4 |
| The dry run's error, % | 61, 56, 52 | 1, 1, 2 | 75, 70, 73 | 42, 43, 42 |

**The latency target is missed while the small shards move, and on `disks` the new rule made it worse,** since it waits for a second stall. `experiments/drain/rig_timeline.py` shows four causes.

| When | p99, ms | Cause |
|---|---|---|
| The first half second | 10 to 30 on `disks`, and 30 to 165 on `links` | Primaries change, and all streams begin at once with the kernel's first window of 64 KB |
| From 2.5 to 5 s on `disks` | 20 to 114 | The ceiling meets the cap |
| While many streams run on `links` | 15 to 35 | Queues |
| About 1 s in, on `links`, for one client in two runs of six | 350 and 1,250 | Not traced. They look like TCP's timers after a lost packet and a lost SYN. We had suspected the hand-over itself, but `disks` has it too, and no such stall |

## Why a short drain can't meet both targets

**Disks.** A cap saves up about a tenth of a second's bytes, so a climb passes it unnoticed until those are spent. With steps of *s* in each heartbeat, the rate is then about √(0.8 s) too high, and each stall
lasts that part of 100 ms. Stalls under 5 ms need steps of 0.3%, and from 120 to 250 MB/s those take a minute. The target allows 3 s over the roofline, and 50 ms of stalls in a window. So a member that doesn't know its cap
misses one or the other. A drain of real size lasts 22 minutes, and pays for that in one window. The ceiling now waits for a heartbeat after a single stall, which should shorten the overshoot, but no quiet machine was free to time that.

Of the 3.2 s over the roofline, the climb takes about 1.2 and the end about 2. The roofline leaves out that the large shard's three holders must each read it whole, besides the small shards that they keep or send.

**Links.** A write crosses ten queues: into its gateway's machine and out of it, and one at each end of four hops. Adding 5 ms leaves each 0.5 ms, which is 60 KB at 1 Gbit/s. Eight streams at their floor have 46 KB, and a
leaver sends to several receivers. So windows can't hold the target while the links are full. They must stay a tenth empty, with every sender pacing its packets, which needs the link's rate and each sender's part of it. A smaller
queue than a third wasn't tried, since real round trips vary by more than that, and the window would then starve the copies.

**The dry run** now counts the largest shard that moves, which goes to one receiver. It is right on `disks` only because the assumed 220 MB/s is near that cap. Nothing tells a first dry run what a link carries.

## Reading back as the bytes arrive

A part was read back only once it was whole, so the reading ended a table of 256 MiB after the copy, and more if its own ceiling was late. It is now read as far as each sync has taken it. On the smaller rig, at a load of
about 150, the time from the last byte to the end fell from 1.3 s to 0.4 and 0.5.

## What is left

- On [90 real machines](machines-benchmark.md), the pace stayed at 96 to 98% while clients' p99 was 1.6 to 2.9 s. [A gateway's figure doesn't help](pace-and-gateways.md). The estimate of the tail misses long waits.
- **A large shard over several streams** isn't built. One stream took 26.4 s where its link needs 25.0, and 13.2 where its disk needs 12.0, so more could gain 5 to 9% at most here. At real size a receiver has 46 such shards,
  and several at once. It would matter where one connection has a lower cap than the link.
- Measure the rig with stock socket limits and a round trip of 2 ms.
- Several members on one machine each find their own ceiling and window, so their queues add up until the share falls.
- The share does little where processors are the limit, since it counts only time at the disk.
