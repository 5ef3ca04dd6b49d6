# Real machines

Kills keep the page cache and close sockets, and one machine has one disk. So neither the syncs, nor what a power cut does
to connections, nor the drain's growth with the number of machines had been seen for real.

## The machines

The later runs had [four cores](#the-main-job-on-four-cores). The first were on virtual machines with AMD EPYC processors, 2 cores,
8 GiB of memory and an ext4 disk of their own (about 240 MB/s synced, 0.4 ms a sync), set up as in `docs/deploy.md`.
Any two were 1.5 to 2.4 ms apart. Their traffic passed through tunnels that
used their own cores, 0.6 of a core under the main job's load, and speeds differed between machines by a factor of two or
more. Load came from `ebb bench` on further machines that kept their power. Each figure is one run.

A power cut killed every process without closing its connections, and dropped what was not synced. The machine was back at
once; the marks in `/dev/shm` were then removed, as a reboot would. A file written without a sync before each cut was always
found empty, as were some of the agents' unsynced files, which they rebuilt.

## Power cuts

Each round retired the host of the coordinators' leader and shrank the cluster under load, with few writes to any one key so
that a lost one couldn't hide. A breakpoint stopped the operator or the leader at the chosen step, and the cut followed. Only
that process was held, so in the meantime other coordinators may have moved on.

| | 15 to 9, `0e30dd1` | 90 to 54, `f5e2fd6` |
|---|---|---|
| Rounds; cuts | 11; 13 | 10; 12 |
| Cut at | Each ledger stage, entering and leaving the joint quorum, between proof and deletion, mid-copy, and twice more during recovery | The same |
| How simultaneous | 13 hosts, then within 0.4 s the other two, which had one core, and the orchestrator | All at once |
| Acknowledged writes; missing or wrong | 542,594; 0 | 1,925,342; 0 |
| Restart until every shard takes writes | 0.5 to 1.5 s | 1.0 to 2.1 s |

Every shrink finished by itself, every leaver passed through all five stages, and the coordinators ended in five zones.

**The check can fail.** With the log's `sync_data` removed from `0e30dd1`, one cut left all 256 shards refusing to serve,
because no replica could vouch for the latest writes. After `ebb recover`, 15,781 keys read back wrong, of 16,334 writes.

These cuts keep direct writes, which the log used from `c314e4d` until `b896df1`. So the last five rounds on 90 machines ran with
`bypass_cache` switched off, and `experiments/power-cuts` was written, whose disks lose and tear whatever wasn't flushed.
On its six emulated hosts, `f5e2fd6` passed all 13 stories: 15 cuts lost 1,011 sectors, and none of 75,898 acknowledged writes.
With the direct log's `sync_data` removed, the first cut lost 7 keys.

It first had 15 hosts, which starved on four busy cores. One such run failed its read-back before any cut, with the coordinators
not answering. Its report wasn't kept, so that its keys were only unreadable is likely but not shown.

## Power cuts with gateways, durable copies and splits

30 machines with 1.5 GB each and 50,000 writes/s shrank to 18 and grew back, at a capped rate. All 30 lost their power five times, twice 3 s apart, and the control machine with them the first time.
The marks were removed after each cut, and a file written without a sync before the first was found empty.

| | `e977dc5` | `5a8489c` |
|---|---|---|
| Acknowledged writes; keys read back; wrong | 5,482,037; 6,303,216; 0 | 5,484,200; 6,303,216; 0 |
| Bytes moved over the least, in the shrink | 1.02 | 1.02 |
| Longest stall, with the restart | 4.4 s | 4.6 s |

## Other faults

| Fault, in mid-drain under load | Result |
|---|---|
| A zone of the 15 cut off for 33 s | Writes stalled for 1.3 s at most. No volume went while 70 shards had two copies. The drain ended without the zone, and the cluster converged 0.3 s after its return |
| Two of the 90 destroyed, in two zones, one a coordinator; then `ebb forget` | Writes stalled for 1.8 s at most. Two removals were cancelled to make up the size, and the shrink took 33.9 s |

Neither lost a write.

## The main job on two cores

90 to 54 members on 90 machines at `4d7f996`: 256 B values, 184 GB with replicas (2.05 GB a member), 150,000 writes/s and
30,000 reads/s at Zipf 1 from 14 machines. The leader's host was retired, and all 90 lost their power at half the bytes.

| | Measured |
|---|---|
| Shrink time, with the outage | 35.2 s for 73.4 GB: 2,090 MB/s, 39 MB/s into each survivor |
| Bytes moved over the least possible | 1.04 |
| Longest write stall, with the outage | 5.7 s |
| Write p99 before; in 5 s windows of the drain, apart from the outage | 37 to 71 ms; mostly 75 to 230 ms, at worst 393 |
| Read back | 207 million keys, none wrong |

For comparison, each of 54 machines took two 512 MiB streams into synced files, all at once and from all 90, with no other
load. They reached 68 to 318 MB/s, with a median of 120. **The aim of 150 MB/s, or 80% of the plain copy, is missed:** Ebb
reaches 32% of that median under load, and 77% without. It does outrun the plain copy's slowest receiver without load.

| 2.05 GB a member; in all, and into each survivor | No load | 1,667 writes/s a member | The same, `drainRate: 1GiB` |
|---|---|---|---|
| 15 to 9 | 1,055 MB/s; 117 | 491; 55 | |
| 45 to 27 | 2,873; 106 | 1,333; 49 | 1,930; 71 |
| 90 to 54 | 4,955; 92 | 2,006; 37 | 2,600; 48 |

Six times the survivors drain 4.1 to 4.7 times as fast. Every survivor gets the same share, so the slowest machine ends the
drain, and among more machines the slowest is slower: at 90 the last 10% took 11 of 37 s, and the last 1% took 6. The leader
plans around a receiver only when it is four times slower than the median.

| 90 to 54 under load, bytes moved | 9.5 GB | 36.0 GB | 73.6 GB |
|---|---|---|---|
| Shrink time | 6.6 s | 21.0 s | 36.7 s |

These fit 2.9 s plus the bytes at 2.15 GB/s. By extrapolation, 7.2 TB would take 56 minutes on these machines under this load,
and 24 without it. The data fitted in the machines' memory, which 7.2 TB would not.

### What limited the drain

- **The pace, at first.** Its bounds were made for one shared disk. On 15 machines under 4,200 writes/s the budget fell to its
  floor, which kept 6 copies running for 9 receivers: 43 MB/s each, with a p99 of 39 ms. A fixed 60 MiB/s gave 52 at the same
  p99, and no cap gave 83 at 71 ms. The bounds now grow with the number of machines, which gave 63 MB/s at 41 ms.
- **Not the governor,** the other suspect. With copies taken out of it, 90 to 54 took 40.4 s against 36.7.
- **Then, it seems, the cores.** In smaller runs at the same load for each member, a draining host was over 60% busy, mostly in the kernel and the tunnels, and
  lifting the cap gained only 30 to 45% while p99 rose to 140 to 165 ms.

### One bad member

One survivor's disk was held to 10 MiB/s and 300 requests a second, or 5% of its packets were dropped. The two faulty
runs on 90 machines were at `f5e2fd6`.

| | Healthy | Slow disk | Lossy link |
|---|---|---|---|
| 90 to 54 under 150,000 writes/s: shrink; its last 1% | 36.7 s; 6.0 s | 35.7 s; 4.2 s | 34.6 s; 4.1 s |
| Write p99 before; in the worst window | 48 ms; 138 ms | 78 ms; 2,425 ms | 66 ms; 573 ms |
| 40 to 24 under 14,000 writes/s (`e0ac8ce`): shrink | 8.0 s | 9.1 s | 9.3 s |
| Write p99 before; in the worst window | 8 ms; 46 ms | 82 ms; 202 ms | 44 ms; 207 ms |

It doesn't hold the drain, whose copies go elsewhere. **It does hold the cluster's p99.** A write waits for all three replicas, one
member is in 3 to 12% of the shards, and a replica is replaced only when it is silent or hung, not when it is slow. The cure
would be a detector that swaps a lastingly slow replica for a stand-in, at the price of running on two full copies for a
while; [it was built later](slow-replicas.md). By hand, `ebb retire` of the slow host brought p99 from 158 to 31 ms in 49 s, under 50,000 writes/s.

## The main job on four cores

The current figures are in [performance.md](second-release-figures.md#separate-machines). Both the code and the machines changed since the runs
above, so the gain from 37 to 100 MB/s a survivor is not all Ebb's: the plain copy's median went from 120 to 270 MB/s, though with four streams
in place of two. As a share of it, Ebb went from 31% to 37% over the whole shrink, and reaches 89% in mid-drain.

### What was tried

| Change | Measured |
|---|---|
| Quick survivors take over copies that haven't begun (`da061d8`) | The last tenth of the bytes on 15 machines: 4.2 s to 2.5 |
| Leavers are the source until four times as busy (`8889fcd`) | On two cores, mid-drain 122 MB/s to between 118 and 148; p99 about 210 ms to 110 |
| A copy's tables bypass the page cache (`287119b`) | Half the receiver's processor time for each byte. On one machine it was slower, so it applies only between machines (`35d61db`) |
| 512 KiB of a copy in the network at most (`95795e2`) | p99 130 ms to 48, for 12% of the rate |
| Three copies into a receiver (`cf8477a`), then four (`f9d783a`) | With two, receivers were half idle at 108 MB/s. On 90 machines, four moved 13 GB/s against 11 |
| The pace allows for the leavers' clients (`f9d783a`) | Before, on 90 machines, it halved the rate to take latency from 17 to 14 ms, of which 10 remained with no copies at all |
| Rejected: the pace learns what latency remains at its least budget, and tolerates 1.4 times that | It learns only after falling to that budget. Its figures weren't kept |

| 15 to 9, 2.08 GB a member, 25,000 writes/s | At about `35d61db` | `0e3294c` |
|---|---|---|
| MB/s into each survivor | 149 and 152 | 217 |
| Worst write p99 | 29 and 28 ms | 33 ms |
| Shrink time with power cut everywhere midway | 13.3 s | 12.6 s |

### Notes on the runs at `0e3294c`

- **Method.** Each run had a new cluster, loaded for about 30 s and then under steady load for 15 to 25 s. The shrink was `pause`, `retire`,
  `scale` and `resume`. It ended when `status` had converged and each leaver's folder was gone. No delay was added between zones: a connection took
  1.4 to 5.2 ms to open, with a median of 1.9, within a zone or not.
- **Latency.** The clients' 5 s windows don't line up and can't be merged. In the undisturbed run, the worst window of any client had a write p99 of 43 ms.
  With 18 clients there are 18 hottest keys, each an eighteenth as hot as one client's would be.
- **The power cut** took the 90 members and the orchestrator at 55% of the bytes. Every shard took writes 2.1 s after the last machine was started again. Of 8.4
  million acknowledged writes and 210 million keys, none read back wrong; 40,085 writes had an unknown fate. An unsynced file on each member's
  disk was lost every time.
- **The plain copy** was four streams into each of 54 machines, 1.5 GB in all for each, from memory to synced files. Through the page cache it reached
  113 to 312 MB/s, with a median of 260; direct writes were a little quicker, and are the figure quoted. Timed until its slowest receiver ends, as a
  shrink is, it gives 145 MB/s, and Ebb 69% of that.
- **One run doesn't count.** A first 45 to 27 took 9.2 s (150 MB/s a survivor), but the script deleted the cluster before the clients had read back.
  The repeat took 13.5 s. That is how much runs differ.
- **Three members were sidelined** with no injected fault before the undisturbed 90 to 54, and so left in it. Two were already empty, so it
  moved 71 GB and not 75.

### What limits it now

- **The last copies.** At 90, nine tenths of the bytes had moved after 5.5 s, and the shrink ended at 13.1. At 45, a single copy of 120 MB took the
  last 4.5 s, while two survivors had a third of their processor time withheld. Which machines those copies ran between wasn't recorded. Starting a second
  copy of a late shard elsewhere would be the cure, and isn't built. More shards would make each straggler smaller; that wasn't tried.
- **After a power cut, probably the pace.** For 5 s the drain ran at about 4 GB/s, near the budget's floor of 3.6, and then at 9.
- **Not the processors, any more.** In mid-drain survivors were 62% busy and leavers 44%.

The wrong guess was that a quicker copy would be enough. Mid-drain is well above the 150 MB/s that was aimed for, and from 45 machines up the whole
shrink is not.

## Bugs found

| Seen | Cause | Fix |
|---|---|---|
| After a power cut on the orchestrator's machine alone, a request waited 12.4 s for the operator | A machine that loses power closes nothing, and resets only those who send to it. Agents and the operator sat in dead long polls | TCP keepalive every second: 0.2 s |
| After most power cuts, `ebb bench` reported a stall of 15 s, though every shard served | The same, in the load generator. The endpoint's connections to members had the same gap | The same |
| Under a low limit on processes, the orchestrator said only "Resource temporarily unavailable" | No context on the error. Nor did `status` say why a member couldn't be started | Both name the limit, and `ebb up` warns |
| One slow disk held a drain's last 1% for 28 s | Its trial never ended | See [slow-replicas.md](slow-replicas.md#the-last-receiver) |
| `ebb` on another machine needed a hand-written address file | | `ebb connect` |

## Not covered

- Physical disks and their caches, and a host that stays off for long.
- The systemd units, which pass `systemd-analyze verify` but were not what started these runs.
- More data than memory, or machines on which the network costs no processor time.
