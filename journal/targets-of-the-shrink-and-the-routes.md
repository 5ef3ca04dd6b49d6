# Which missed targets have an excuse

A miss is excused only if a roofline shows that the hardware can't meet the target. A limit of Ebb's own design is no such excuse. [The manual](../docs/performance.md) has the figures.

## The shrink

| Target | Measured | The roofline | Verdict |
|---|---|---|---|
| The rig, 1.25 times its roofline | 1.06 on links, and 1.26 to 1.28 on disks | [Finding a disk's cap](byte-pace.md#why-a-short-drain-cant-meet-both-targets) takes 1.2 s of the 3 allowed | Met on links. The other 2 s on disks are the last reading, and **aren't excused** |
| The rig's p99, 1.5 times or 5 ms more | Up to 20 times in the first 5 s, and once 149 | A member that doesn't know its disk's cap can't find it both quickly and unnoticed | Excused on disks, for a short drain. **Not on links,** where senders could pace their packets, and a stall of 1.3 s wasn't traced |
| 7.2 TB in 210 s, and in 23 minutes on slow disks | 210 s, and 22.9 minutes | | Met, by one seed each |
| The same 210 s with one slow leaver | 240 s | Its cell of six holds 1.2 TB, and sends 5 × 1,195 + 100 MB/s. That is 198 s, before the deletion and the proof | **Not excused,** though only 12 s are left. [Other sources](choice-of-sources.md#receivers-that-are-behind) were tried |
| 90% of a plain copy | [1.04 and 1.25](machines-benchmark.md#060-by-both-routes) of its slowest receiver, and 0.61 in an earlier sitting | | Met in two runs of three. Against its median receiver, never on 90 machines |
| The last 1% of the bytes in 5% of the time | 13 to 25% | A copy is one stream of 0.26 GB, which takes 4 s at the 65 MB/s of [a median pair of machines](roofline-of-a-shrink.md#separate-machines), and far longer on a slow one. The target allows 2 s | **Not excused.** That is the design's limit. [Orders of copies](ending-a-drain.md) were tried, and several streams for a shard weren't built |
| A dry run within 20% | 7 and 20% short, and 62, 130 and 148% long | None | **Not excused** |
| One machine, 1.2 times what its disk needs | [0.9 to 1.3](main-job-figures.md) | [The disk's bytes](bytes-of-the-main-job.md#the-roofline) | Met in two runs of three, by a short sample of the disk |
| Writes back within 1 s | 1.6 s, and 1.1 with half the data | [The old processes' exits](course-of-a-restart.md) had a floor, which huge pages lowered | **Not excused.** Replaying logs takes 0.4 s, and nothing was tried there |
| No more replica sets | 60 become 36 in the main job, and 62 to 81 in small or named shrinks | [One leaver's data](replica-sets.md#where-shards-go) must go to ten members if none is to pass 110% | Met for the main job. The rest is excused only while the least bytes must move |

On 90 machines, p99 stayed within 1.5 times in one run of five. On 30, [a low rate did not hold it](pace-and-gateways.md#what-would-hold-the-p99), but a shorter queue nearly did, so that isn't excused either.

## The routes

| Target | Measured | The roofline | Verdict |
|---|---|---|---|
| The default route, 2 times `735e710f` | 3 times with a pool, and 6 with one connection | [A pool's four packets](routes-on-separate-machines.md#90-hosts) fill these machines' tunnels | **Not excused,** since fixed ranges reached 1.2 to 1.8 on the same machines. They [give wrong answers](routes-on-separate-machines.md#why-the-map-still-has-one-node) with some libraries |
| A local gateway, 1.2 times | 1.19 for the p50 and 1.46 for the p99 with a pool, and 4.5 to 4.8 with one connection | None | **Not excused.** Lanes, and a later band for members' pauses, weren't tried there |
| Half the packets | 6.6 of 7.6 | [A pool's request](batching-by-load.md#the-roofline-of-packets) has four that hardly merge | Excused with a gateway in the path. But the floor is 4, so most of the gap is a choice for latency |
| Half the processor time | 0.59 | None | **Not excused.** [A lower band](batching-by-load.md#where-the-band-lies) met it, and raised the median |
| A lone write no slower | 0.76 ms against 0.78 | | Met |
| Pipelined writes, 2 times Valkey | 1.3 | [860 MB/s](batching-by-load.md#beside-valkey), on a disk that sustains 510 | Excused, at today's 1,180 B a write |
| Valkey's other three | 1.7, 0.8 and 0.4 | They need a quicker sync, or more than 32 processors at today's costs | **Not excused.** Those are the design's costs |
