# Slow replicas

**Problem.** A write waits for all three replicas, and a member is in 3 to 12% of the shards. On 90 machines one capped disk took
the cluster's write p99 from 138 ms to 2,425, and one lossy link to 573 ([real-machines.md](real-machines.md)). A replica was
replaced only when it was silent or hung. The rules that came of this were later replaced: see [health.md](health.md).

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

## Real packet loss

**The wrong guess** was that `ebb chaos slow --loss 5` is like losing 5% of packets. It holds every such packet for 200 ms, so all of
a member's links are slow in every second. Real TCP repairs most losses within a round trip, and leaves a stall here and there.
On 15 machines of 4 cores under 25,000 writes/s, a capped disk was sidelined in 4 s (write p99 in 5 s windows: 79, 51, 51, 35 and
29 ms, against a calm 28 to 33). A member that lost 5% of its packets was never sidelined, and p99 stayed at 150 to 264 ms.

| Option | Verdict |
| --- | --- |
| Blame a member for fewer than half of its peers | Not built. One stall has two ends, and a second holds too few to choose |
| Read the kernel's count of retransmissions | Not built. It counts losses that cost nothing, and the simulator has no such count |
| **Count the seconds with a stall, of the last 10** | Uses the waits that members already report, and one long pause counts once |

Three versions of the count failed in the director's model, where links stall at random:

- Charging both ends of a stall hid two lossy members: each made the other's peers look lossy. Now the end that stalls more is charged.
- A lossy member passed its trial, as 5 quiet seconds are common. A trial of the network is now longer, and any stall counts against it.
- With 8% of all links stalling each second, the older rule sidelined 11 of 90 sound members in 10 minutes: half of a few peers
  can stall at once by chance. The others' stalls now raise its bar. Then none was sidelined at 2.4, 4.8 or 8%, in 10 minutes of
  90 members or an hour of 15.

`experiments/packet-loss/run` reproduces the miss on one machine, with 15 members, 25,000 writes/s and 5,000 reads/s. One member
is in a network namespace of its own, and a share of what it sends is dropped. There 2% does what 5% did between machines.

| Loss | Sidelined after | Write p99 in 5 s windows: until then; afterwards |
| --- | --- | --- |
| 2%, before the count (two runs of 45 s) | Never | 116 to 762 ms |
| 2% (three runs) | 6, 12 and 12 s | 73 to 169; 2 to 37 |
| 5% | 4 s | 196; 50 and then 2 to 41 |
| 1%, for 40 s, with an early version of the count | Never | 1 to 90, and under 8 in all but two |

On the 15 machines, 5% loss is now sidelined after 8.5 s, and stayed so for all 142 s of the loss.

With the count, and the machine shared with other heavy work, nobody was sidelined in these:

| Run | Most strikes |
| --- | --- |
| 30 to 18 (twice) and 90 to 54 on one real disk under 40,000 writes/s, with every pod deleted midway; worst p99 432 to 688 ms | 0 |
| 15 members on 2 cores, saturated by 512 clients, by pipelines, by one key, and by 16 KiB values at Zipf 1.5 | 1, none for stalls |

## On 90 machines

[performance.md](second-release-figures.md#separate-machines) has the runs at `0e3294c`, on 15 and 90 machines. In all four, p99 came back once the
member was sidelined. Earlier, at about `35d61db` on 15 machines, a capped disk was sidelined after 4.1 s and p99 went back to 12 ms; before the count of
stalls, 5% loss took p99 from 8 ms to between 80 and 325.

### The last receiver

On 90 machines a survivor with a capped disk was sidelined after 4 s, and then stayed on trial for 28 s, while the drain waited for its four copies.
The others had finished theirs, so nobody was as busy, and each slow second was excused. On 15 machines with larger shards the others were still
receiving, which hid this, as did the model's test.

| Option | Verdict |
| --- | --- |
| Cancel a member's copies when it is sidelined | Not built. A wrong verdict would then cost copies, which the trial exists to avoid |
| Empty one that is on trial and whose copies lag | Not built. Lag is also judged against other receivers, over 5 s that a short drain may not have |
| **Allow no excuse on trial while it receives during a drain or a repair** | It has already been slow for 4 s against members as busy |

In the model (15 to 10, shards of 100 MiB, one disk at 10 MiB/s) the drain took 44.3 s before and 9.3 s after. It wasn't run again on machines.

### Still wrong

- **A flood of reads gets sound members sidelined.** When the clients read back every key as fast as they could, up to 11 of 54 members were
  sidelined in 100 s, and about half of those emptied. Most were blamed for answers of about 100 ms, against 10 to 20 for others. No answer was wrong.
  Reads seem to queue at some members as a bulk load does, and only logged bytes are excused.
- **A bulk load still can.** Before `0e3294c`, one sidelined 1 of 15 and 2 of 90 members. Since then it was 2 of 90 in one of 6 loads on 90 machines,
  and none in 6 on fewer. Under steady load with no injected fault, one machine was sidelined in two runs; it lost up to 39% of its processor time
  to other tenants, so that verdict was probably right.
- **A capped disk can pass its trial.** On 15 machines it was let back in after 55 s, still capped, once the writes had stopped.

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
