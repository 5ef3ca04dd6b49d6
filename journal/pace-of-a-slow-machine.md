# What a drain's rate waits for, and the pace of a slow machine

## The problem

On [90 machines](where-the-time-goes.md) the rate fell by a fifth after every pod was deleted, and never came back. Receivers were idle for a quarter of the time, and nobody knew what they waited for.
The pace's estimate of the tail [missed long waits](pace-and-gateways.md#why-not), and copies went on into a host whose clients waited 3 s.

Members now log their pace at each heartbeat, at the debug level, with the time that copies spent in each step. [`timeline.py`](../experiments/pace/README.md) sums that up.
The figures below are single runs on 30 machines of 4 cores, from 30 members of 5 or 6 GB to 18, under 50,000 writes/s.

## The deletion was nearly innocent

| Second | 0 | 1 | 2 | 5 | 9 | 11 | 12 | 14 | 16 | 19 | 22 | 24 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| **With the deletion at 12 s:** MB/s into a receiver | 78 | 129 | 184 | 222 | 200 | 191 | 105 | 177 | 164 | 174 | 135 | 127 |
| Its streams | 4.6 | 5.7 | 6.3 | 6.7 | 5.2 | 4.5 | 6.3 | 6.0 | 4.7 | 4.0 | 3.0 | 2.2 |
| Its pace, % | 56 | 73 | 89 | 90 | 92 | 89 | 39 | 53 | 78 | 88 | 95 | 94 |
| **Without it:** MB/s | 63 | 97 | 161 | 242 | 217 | 226 | 213 | 209 | 192 | 161 | 113 | 103 |
| Its streams | 4.0 | 5.2 | 5.9 | 6.7 | 5.0 | 4.5 | 4.1 | 3.9 | 3.9 | 3.6 | 2.9 | 2.2 |

The shrinks took 33.4 and 31.6 s. The rate sinks in both, and begins to before the deletion. A receiver starts its last copies no sooner than it must, so it goes from seven streams to four at about half of the bytes, which is when
the benchmark deletes the pods. One connection carries 53 to 69 MB/s between these machines. Keeping eight streams to the end was slower in the simulator, since begun copies are costly to pass on.

| We had suspected | What the logs show |
|---|---|
| The pace begins low and climbs slowly | **Yes.** The restart's backlog took it to 37%, and it needed 5 s to be back. That and the outage cost about 1.3 s of the full rate |
| Copies start again | No byte was sent twice. But reading what had been kept took 6 to 10% of the streams' time, and up to 24% at their ends. That has since been removed |
| A calm latency or a ceiling learnt from the restart | No. The calm latency was 32 ms before and after, and the ceilings were kept |
| A cold cache, or merges | No sign. Sources' waits for their disks didn't grow, and nor did the receivers' syncs |
| The drain's start | **We hadn't suspected it.** Sources spent 54 to 88% of the first two seconds waiting for their disks' ceilings to climb. That cost 1.3 and 1.6 s |

## What a receiver waits for

| In mid-drain, of a stream's time | The socket | Writing | Reading back at the end | The pace's turns | Syncs | The source's offer, and rows |
|---|---|---|---|---|---|---|
| Percent | 80 to 88 | 8 to 12 | 0 to 4 | 1 to 2 | 1 | Under 1 |

Sources spent over 90% of their time sending, with their disks busy for a quarter of it. So the idle share is spent waiting for TCP. With six or seven streams, the limit is the receiver's own [window](byte-pace.md#the-window): it takes the rate
at which its round trip has grown by a sixth of the calm latency, or 5 ms here. That was 113 to 369 MB/s, depending on the machine. With three or fewer, the limit is what a connection carries.

## The estimate of the tail

Raising the cap on a squared wait from 100 ms to 1 s is one line. But every member serves every gateway, and has 4 to 10 followers. In a run with 60% of the processors withheld from two hosts, the *other* receivers' pace fell from 99% to 39%,
even with the old estimate, and their rate from 230 MB/s to 145. The 90 machines' pace of 49 to 67% in the tail was probably the same effect.

| Option | Why not, or why |
|---|---|
| Only the longer cap | One slow machine would lower every pace further still |
| A true 99th percentile | The leader's calm latency comes from sums of squares in format 3, and a restarted member has only that to compare with |
| Leave out the time at the gateway | On one machine, that is where a lack of processors shows |
| Ignore all requests while any follower stands out | On one machine some follower nearly always would |
| **Count the median gateway's time, and leave out the shards of a follower that takes twice the median one's** | A member's own link or processors slow all of its followers alike, so it still sees those |

Only the last was built, and [it was undone](bugs/pace-tolerates-too-much.md) with the quicker climb after the runs on 90 machines. A longer tail also raises the calm latency, so we limited the window's queue to 20 ms. On 90 machines that proved [five times too much](bugs/copies-queue-grows-with-slow-clients.md). The pace climbs by up to 20 points in a heartbeat while latency is as low as before the drain, where it used to climb by 5.

## A machine that can't keep up

The least pace protects nobody. At 37%, the two slowed hosts still took 50 to 140 MB/s, since the pace scales a window that has room to spare, and stops no running stream.

| Option | Why not, or why |
|---|---|
| A lower floor for every member | A member can't tell whether all are as slow as it is. Then latency with any other cause would nearly stop a drain |
| Copies' threads in the idle class | [Tried before](streams-and-latency.md#where-the-latency-comes-from), and it does nothing for a link or a disk |
| A cap just high enough for the machine to end with the others | It relieves nothing until work has moved away, and work moves only from a machine that is slow |
| **The leader caps the machine that stands out, while most receivers get on without it** | The leader sees what all primaries wait for each follower. Its order already has a cap, which 0.6.0 obeys too |

The cap begins at a quarter of the average receiver's rate, falls to a sixteenth while the machine stays behind, and rises by 15% a heartbeat once it keeps up. The leader then finds that machine slow, and moves its copies.
The cap is lifted for a repair, and once half of the receivers have finished or wait for that machine. So a drain whose work can't move takes the others' time and then the slow machine's, at worst.

Three first guesses were wrong.

- **Comparing with the median machine.** On the rig, whose leavers' links are the limit, all eight leavers stood out. A machine must now stand out from four fifths.
- **How far a slow machine stands out.** We had chosen 2.5 and 3 times. With 60% of its processors gone, a member answered in 25 to 40 ms, where others took 10 to 15. A host that is known to be starved now needs only 1.25 times.
- **Letting a member take the throttle for the spec's cap.** It then dropped its disk's ceilings, which on a slow disk are the lower limit. The lowest bit of the cap now tells the two apart.

## What it gained

Both runs withheld 60% of the processors from two receivers, from 5 s on, and deleted every pod. *After* has the estimate, the quicker climb of the pace, and the throttle with its first thresholds.

| | Before, `280ceb39` | After, `8ffcbdd6` |
|---|---|---|
| Shrink, s | 34.7 | 28.9 |
| Best rate over 2 s, GB/s | 4.18 | 4.51 |
| The other receivers' pace from 7 to 9 s, %; their MB/s | 39 to 43; 145 to 189 | 99; 201 to 231 |
| Their pace 2 s after the deletion, % | 45 | 99 |
| The median address's write p99: before; in the worst window, ms | 41; 145 | 127; 253 |
| The worst address's, ms | 1,171 | 1,417 |

**These runs differ in more than the build.** In the second, a leaver was slow by itself before the shrink. That tripled the p99, and raised the calm latency from 28 ms to 72, which alone would keep the pace higher. So the own gains of these three changes aren't known.

That leaver was throttled within a second, and its copies had other sources 4 s later. One of the two slowed receivers was throttled after 3 s: its copies fell from 56 MB/s to 15, and its tail from 114 ms to 44. The other never was,
and neither was after the deletion. The lower threshold for starved hosts came from that. The worst address's second came before its clients were moved, and before any throttle.

A third run, of `679b6396`, had the same slow leaver and took 30.2 s, at a best rate of 4.33 GB/s. Both slowed receivers were throttled, after 2 and 3 s, while the others kept a pace of 90% and 225 MB/s. One's tail fell from 221 ms to 60,
at 4 MB/s. Its worst address still had 1.6 s, so **the throttle comes too late for a gateway that suddenly loses its processors.** No real run has had the lower thresholds.

Throttling costs a drain little. `ebb-drain-sim --real --writes 1500` took 32.6 s, as the mean of four seeds. With 20 ms added to the slowed machines' syncs, all of them were throttled and some were sidelined. It then took 33.0 s,
and moved 1.013 times the least bytes instead of 1.008.

On the rig, at a load average of over 240, the throttle chose the slowed machine and no other in two runs of two, but only after 3 and 7 s. The rig's p99 didn't change, since its leavers' links were full. With a slowed disk, syncs fell from
200 ms to under 40 once the cap held, but the member had been sidelined by then. **So the throttle doesn't save a member whose disk slows from being sidelined,** which takes only 2 s.

A disk's ceiling now climbs by 30% a heartbeat until its first stall, so it passes 330 MB/s after four heartbeats instead of eight. In the third run's first three seconds a receiver took 84, 181 and 223 MB/s, against 82, 117 and 181 in the second, which is 0.5 s won.
By [the earlier arithmetic](byte-pace.md#why-a-short-drain-cant-meet-both-targets), a capped disk's first stall lasts about 49 ms instead of 35. That wasn't measured.

## What stands in the way of 1.5 times the p99

With no slow machine, the median address's p99 rose from 44 ms to between 77 and 99, and from 54 to between 102 and 135. The pace allows that by design: it tolerates 1.5 times a calm latency that it has already raised by half,
since the survivors take on the leavers' clients.

| MB/s into a receiver | 0, before | 135 | 175 | 220 |
|---|---|---|---|---|
| The median member's tail, ms | 22 | 29 | 35 | 39 |

The clients' p99 was about twice that tail, and still 78 ms in the 5 s in which receivers took about 120 MB/s. So the target would cost at least 40% of the rate on these machines, where one tunnel carries both kinds of packet. [An earlier run](pace-and-gateways.md#what-would-hold-the-p99)
with a queue of 2 ms found the same. We kept the rate. [`queue-factor.patch`](../experiments/pace/README.md) is the other design, and wasn't run on these machines.

## What it costs

Each answered request updates two small hash tables, which wasn't timed. The main job on one machine wasn't timed with these changes either. It is never throttled, but its pace sees the longer tail and climbs faster.
