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

## What is left

- **Slow links still delay clients.** At 25 MiB/s, `automatic_pace_fills_the_links` passed once and failed once, on a crowded machine. The median write went from 7.3 to 17.5 ms, and from 4.0 to 15.5, with the busiest link 70 to 77% used.
  Each new stream's first window, and the floor of six segments for each, are milliseconds of queue there. We haven't shown that they are the cause.
- Measure the rig on an idle machine, with stock socket limits and a round trip of 2 ms.
- Several members on one machine each find their own ceiling and window, so their queues add up until the share falls.
- The share does little where processors are the limit, since it counts only time at the disk.
- A ceiling is forgotten at a restart.
