# The cost of a write

## The problem

The nap of [main-job-latency.md](main-job-latency.md) was sized by how long a sync took. With a quick disk and slow links there was no nap,
and a member synced and sent for nearly every write, though its clients waited milliseconds anyway. Each write was also encoded several times.

The runs that compared the versions below were not kept, so this entry gives the reasoning and only the figures that survive.

## When to nap

| Rule | Verdict |
| --- | --- |
| By the sync's time: half of what is over 2 ms, up to 1.2 ms | The rule until 6920193. It misses every wait that isn't the member's own disk |
| Also by clients' mean wait in the last 100 ms | Built next. It slowed clients that send one request at a time, whose rate falls with every delay |
| **The same, from a wait of 4 ms, and no longer than it takes to gather six requests** | Chosen (d78669b). A turn with more requests saves little more |

A turn of the loop is a third of the wait beyond 4 ms, and at most 2 ms. Clients' waits don't count while requests are 2 ms or more apart,
since there is then nothing to batch.

Two things came with it:

- **Syncs are at least a turn and a half apart**, however quick the disk, because a sync costs more than a turn.
- **Turns are stretched or shortened so that one ends 0.5 ms before the next sync.** What peers sent during the nap then makes that sync,
  which wins back most of what a longer turn costs.

## Work done twice

| Before | Now |
| --- | --- |
| An entry was a list of effects. Each replica encoded it for its log, and the primary decoded and encoded it again for each follower | The primary encodes it once. It is sent, logged and kept in those bytes, and keys and values are slices of them (b128c7e) |
| Each answer's time went into a histogram, and into separate sums for the coordinators | The count and the sum come from the histogram. Only the sum of squares is kept apart (76c55dd) |

The encoding is the one that logs already had, so stored data is unchanged. A follower checks an entry's form as it arrives.

## Where it stood

With all of this, 512 clients of one request each, on 15 members, reached 301,000 writes/s with their homes on tmpfs. On a disk that other
work was loading they reached 117,000. [performance.md](../docs/performance.md) has the current figures.

## With gateways

A gateway's hop made a write 25 to 40% dearer than in `b02935d`. All figures below come from `experiments/gateway/cost.py` on a quiet 32-core virtual machine
that also ran the load, with 15 members on one disk and 256 B values. They are medians of three alternating runs, in microseconds over all processes. Each table had a
machine of its own, so compare only within a table.

| Load | `b02935d` | With gateways | Gateway; member's loop; log | Wake-ups for a write |
| --- | --- | --- | --- | --- |
| One client | 792, p50 0.69 ms | 897, 0.77 ms | 108; 435; 334 | 24 |
| 64 clients | 241 at 32,000/s | 323 at 32,000/s | 74; 178; 71 | 5.2 |
| 512 clients | 79 at 159,000/s | 112 at 138,000/s | 36; 59; 14 | 0.9 |
| 30,000/s from a crowd | 223 | 285 | 59; 146; 74 | 4.7 |
| 64 clients, 64 deep | 24 at 556,000/s | 36 at 450,000/s | 9; 20; 3.5 | 0.2 |

**The floor** is the last row, less its packets, plus the client's own receive and send: about 30 + 15 µs. All above it is wake-ups and small packets. Between the third
and fourth rows the member's loop pays about 55 µs for each further wake-up with its packets, the log 40, and the gateway 30. With 512 clients on a loaded machine, a write made 6 system calls, 1.8 of them sends.

### What each change gained

| Change | 512 clients | 30,000/s | 64 deep |
| --- | --- | --- | --- |
| Before | 117 | 299 | 34 |
| **Unix sockets within a machine** | 109 | 279 | 36 |
| And thin LTO, with one codegen unit for every crate | 104 | 261 | 33 |

We had expected twice as much from the sockets. Most of a packet's cost is the wake-up and the cold caches, whatever carries it. Two things would have undone the gain:

- A Unix socket reports room each time that the other end reads, so watching for room all the time wakes the sender for nothing. A link is watched for it only while full.
- The agent holds a member's port through a restart, so a peer that dials at once reaches the port before the Unix socket exists, and would stay on TCP for good.
  It looks again after the member's welcome.

One codegen unit for every crate took a build on 32 cores from 72 s to 181. So only the four crates of the write path have it, which adds 7% to a build's processor time.

### Where to wait

Fixed turns, with Unix sockets and no LTO. `b02935d` took 86 µs at 149,000/s on this machine, and 224 µs at a p50 of 2.7 ms.

| Gateway's turn | Member's turn | 512 clients | 30,000/s |
| --- | --- | --- | --- |
| An eighth of the wait, 0.3 to 0.5 ms | None | 108 at 121,000/s | 263, p50 2.7 ms |
| None | None | 108 at 139,000/s | 267, 2.6 ms |
| 1 ms | None | 98 at 119,000/s | 251, 3.4 ms |
| An eighth | 0.5 ms | 100 at 108,000/s | 233, 3.6 ms |
| 1 ms | 1 ms | 90 at 97,000/s | 205, 4.5 ms |

The gateway's short turns halved its wake-ups and saved nothing, probably since a timer's wake-up costs more than a packet's. They did cost an eighth of the rate. So a gateway now spaces
its turns only when they would be 0.75 ms or more. A member's turn saves more for its delay, because it also merges packets to a dozen peers. So **its loop pauses for up to
0.5 ms while its log syncs**. The sync's end ends the pause, so a lone write loses nothing.

Every row trades time for delay. With clients who wait for each reply, delay is rate, so no setting reaches both `b02935d`'s cost and its rate with 512 clients.

### All together

| Load | `b02935d` | Now | At the start, against its own `b02935d` |
| --- | --- | --- | --- |
| One client | 842, p50 0.71 ms | 881, 0.75 ms | 0.08 ms slower |
| 30,000/s from a crowd | 222, p50 2.6 ms | 227, 3.0 ms | 28% dearer |
| 64 clients | 260 at 29,500/s | 287 at 22,800/s | 34% dearer, at the same rate |
| 512 clients | 85 at 147,000/s | 98 at 118,000/s | 42% dearer, at 87% of the rate |
| 64 clients, 64 deep | 26 at 512,000/s | 33 at 475,000/s | 50% dearer, at 81% of the rate |

A crowd now costs what it did without gateways. **Clients who wait for each reply still cost 10 to 15% more, and the pause takes a quarter of the rate of 64 of them.** We kept it since the
main job's load is a crowd and its drain is short of cores. A shorter pause was not measured, and is the first thing to try.

### Not built

| Idea | Why not |
| --- | --- |
| Longer turns only for clients who don't wait for each reply | A gateway can't tell. A cluster client that does wait uses each of its connections seldom, and so looks like an idle crowd |
| Rings in shared memory | They save what is left of a local packet's cost, by our estimate under a tenth of the whole. A sleeping reader still needs a system call, and members on separate machines gain nothing |
| `io_uring` | It saves entries to the kernel, which are a small part of each call's cost here. It was not measured |
| Syncing on the member's loop | It saves the log's hand-offs, but a hung disk would stop heartbeats and reads |
| The log's thread sends the acknowledgements | It saves one wake-up for each sync, but would put a rule of replication where the simulator doesn't run it |

In user space the profile is flat but for two things, both cache misses. With pipelines, finding a row in a memtable takes 10% of all time, since each replica finds two for a write, its key and its receipt.
Allocation takes 6%. Those are next.

### A fault found on the way

A pipeline on cold keys, with every read taking 20 ms, had its primary taken for dead. Requests that had waited for their blocks were started up to 1,024 at a time, and with a small
cache many had to read them again. Bounding that batch to 25 ms was not enough: a sync had always ended meanwhile, so the next batch followed at once, ahead of the heartbeat. The loop now also yields after a long batch.
