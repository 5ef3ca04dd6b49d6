# Slow replicas

**Problem.** A write waits for all three replicas, and a member is in 3 to 12% of the shards. On 90 machines one capped disk took
the cluster's write p99 from 138 ms to 2,425, and one lossy link to 573 ([real-machines.md](real-machines.md)). A replica was
replaced only when it was silent or hung. The rules that came of this are in [placement.md](../docs/placement.md#slow-members).

Unless said otherwise, figures are single runs on a busy 32-core machine, with volumes on tmpfs and faults from `ebb chaos slow`.

## Options

These were weighed on paper. Only the last was built.

| Option | Verdict |
| --- | --- |
| Acknowledge on two copies while one is slow | Breaks the first promise |
| Four replicas, and wait for any three | A third more disk and traffic, always |
| A shorter stall timeout at each primary | Knows no cause: a crowded disk would fail every shard over ([overload.md](overload.md)) |
| Each primary compares its two followers | Misses a slow primary, blames a distant zone, and finds the same member again for each shard |
| **Members report their waits, and the leader compares them all** | One verdict for a member, which can allow for load, zones and room |

It needs nothing new for safety. A sidelined member only ranks last when an epoch's members are chosen, behind a stand-in, so it
returns by itself wherever no other member can supply a zone.

**What is timed.** One sync and one acknowledgement from each follower at a time, so a write costs no clock read or allocation. A mean
of those would hide a lossy link: one 200 ms stall is a single sample beside hundreds of quick ones. So a wait also counts by its
square over the window, which is about what a request arriving at a random time would see.

**Proving it quick.** An emptied member has no load, and a capped disk is quick without load. A synthetic probe would need a new log
record, and letting it straight back in would cost clients 4 s at each attempt. Instead it takes two real shards as a learner. The same
state serves as the first step, so a wrong verdict or a passing trouble costs two epoch changes a shard and no copy.

**Remembering it.** The verdict isn't in the map. The member keeps it and tells the next leader, like every other report.

## Measured

| Fault | Write p99 in 2 s windows: before; until sidelined; after | Sidelined after |
| --- | --- | --- |
| 15 members, 10,000 requests/s; 60 ms added to one's syncs | 1 ms; 128; 0.6 to 22 | 4 s |
| The same; 5% of one's packets held for 200 ms | 0.7; 383; 0.7 to 1.7 | 4 s |
| 30 to 18 under 20,000 requests/s; 100 ms on a survivor's syncs | 8; 210; 6 to 12 | 4 s |
| The same; 5% held on a leaver | 16; 395; 13 to 24 | 4 s |

Nobody was sidelined in any of these:

| Run | Most strikes, of the 4 needed |
| --- | --- |
| 15 members on 2 cores, saturated by 512 clients, by pipelines, by one key, and by 16 KiB values at Zipf 1.5 | 1 |
| 15 members, saturated by one key, at Zipf 1.3, and by 256 KiB values at Zipf 1.5 | 1 |
| 15 members, with 40 ms to one zone | 0 |
| 300 members on one core, shrunk to 180 under load (write p50 1.2 s) | not counted |
| `ebb demo`, 90 to 54 under 150,000 writes/s on one real disk; `ebb measure steady --quick` | not counted |

## What went wrong

- **A distant zone was blamed.** The first version allowed for distance by the quickest answer between two zones. With a delay that
  varied from 0 to 40 ms, that allowed nothing, and two of the zone's three members were sidelined and emptied. Now a member must also
  stand out in its own zone, and a link among those between the same two zones. The price: a whole slow zone is put up with.
- **The slowest disks would have looked quick.** A sync of 2 s leaves every other window without a sample, and that took a strike away.
  Found by reading. A sync now counts while it runs.
- **Two hung followers deposed their primary.** It blamed two members that the leader heard well, which is the sign of a primary that
  is cut off, and the hung ones were tried in turn. With 5 of 30 disks hung, 13 shards stalled for over 20 s. Members now say how long
  their sync has run, and the leader takes their word.

## Scattered faults

Faults in three or more zones bring the same complaints as overload, and waited 30 s. The waits tell them apart: under overload,
members that nobody complains of are late too. Raising the number of complaints that means congestion was rejected, since each
believed complaint feeds the loop. Quick answers can't be asked for as proof of health, because clients that are all stuck on the
stalled shards send nothing. So it is the absence of late bystanders that shortens the wait, to 3 s.

| | Before | After |
| --- | --- | --- |
| 30 members, 5 disks in 5 zones hung: longest write stall | 91 s | 8.3 and 8.6 s |
| 30 members, 6 s added to every sync for 25 s: epoch changes | 22 | 0 |
| 300 to 180 members on one core: shrink; stall reports acted on | 77 s; 25 | 64 s; 41 |

The fleet of 3,600 members that first collapsed was not run for this comparison.
