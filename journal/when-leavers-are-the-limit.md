# When the leavers are the limit, and the last copies

Figures are from `ebb-drain-sim` unless they say otherwise, and times are seconds with the proof. Differences under 1 s in the short jobs, and under 4 s in the long one, are noise.
The patches are in [experiments/streams](../experiments/streams/).

## Where 7.2 TB spent 209 s

`--speed 1100 --pair 600 --spread 0.1 --writes 50 --link 1195`. The target is 140 s, and the receivers' links need 112. We had suspected the proof, which takes 0.3 s.

| Part | Seconds | Why |
|---|---|---|
| The receivers' links | 112 | 133 GB into each |
| The leavers' links | 55 more | Whole replica sets leave, so at first only 36 leavers have the data, 200 GB each |
| The deletion | 19 | The restart takes 2.5. Then each receiver read back 14 GB that it had kept. Copies that lacked only that reading held their streams, so the rate was halved for 25 s |
| Leavers that end apart, and the tail | 23 | Receivers chose among shards with no regard to what their sources had left |

**These machines can't do it in 140 s.** A byte takes 1 of a machine's 1,100 MB/s to receive, 0.15 to read back and 0.7 to send. So a receiver needs 139.4 s if it sends nothing, and the leavers
then need 167.4. If survivors send a share x, with their half of the comparison, they need 139.4 + 103 x, and the leavers 167.4 (1 − x). Those meet at x = 0.10, and 150 s. The restart and its
reading add 4. No survivor can send before its first copy has ended, after 35 s. Leavers that share their shards with survivors would lift the links' limit, but not the 139.4 s, and the proof would read twice as much.

| Each adds to the one before | 90 to 54, one seed | 30 to 18, two seeds | The same, one machine in ten slowed |
|---|---|---|---|
| As it was | 209 | 189 | 199 |
| **A copy whose bytes have crossed frees its stream** | 187 | 179 | 196 |
| **Leavers with more left get more streams** (tried with eight streams to the end, or with the weight squared) | 179, 182 | 178 | 194 |
| **Survivors send**, and receivers are chosen by their recent speed | 181 | | |

With one machine in ten slowed, the last row's 90 to 54 took 192 s.

What is left over the 154 s is the leavers' links, since survivors that have so little to spare send only 4% of the bytes, and a tail of 3 to 9 s.

Real members did worse after a restart than simulated ones. A stream stood still until its table's kept start had been read and hashed, and the reading back then read that again. On 30 machines, one receiver's four streams waited at least 1.6 s in all. A resumed table is now
judged by its reading back alone. If that fails, the receiver is blamed and the table comes whole, which shows whether the source was at fault.

## Survivors that send

The rig showed the same limit: with 20 members going to 12, all eight leavers' links were full, and survivors took in two thirds of what theirs could. A survivor that has a shard's first copy can send the other two, at the price of a comparison.
But on cloud machines the receivers are the limit, and each byte that they send slows them. In an even cluster the rates look the same in both cases.

So one receiver in ten always has a stream from a member that stays. If those run over 1.3 times as fast as the leavers' streams to the same receivers, the receivers have room, and more such streams follow, up to three each. The
gain then falls as receivers fill, which regulates it.

| Four seeds each | 20 to 12, links of 8 MB/s: 13.3 at best | Disks of 12 MB/s | `--real --slow-share 0` |
|---|---|---|---|
| As it was | 21.2 | 16.3 | 30.7 |
| Survivors send, from a gain of 1.1 (1.4 in the last column) | 19.5 | | 31.0 |
| And a shard's copies always run in turn | 18.6 | | |
| And leavers are weighed | 18.2 | 15.8 | 32.0 |
| And a pair of machines has one stream | 17.2 | | |
| No help, and two streams a pair | | | 31.8 |
| **From a gain of 1.3, with leavers weighed, and copies in turn only from that gain** | 18.9 | 15.7 | 30.3 |

The chosen row gives up 0.7 s of the first column to leave the last alone. What remains there is the first third of the job: eight streams start together and end together, and until then no survivor has anything to send. Fewer streams mend that, but
cloud machines need them. The last column's chosen row also has receivers chosen by their recent speed. None of this was timed on real processes.

It costs two readings for each shard that a survivor sends, and bytes that cross zones. Where disks are the limit it gains little, since a leaver is often the partner of the comparison.

## The last copies

One connection between two idle cloud machines carried 53 to 69 MB/s, two 67 to 139, and eight 97 to 140. The 440 MB/s of eight streams had come from eight peers. So a last copy of 275 MB takes over 4 s, and could take half that.

| Four seeds each | `--real --slow-share 0` | With four slow leavers | `--real` | `--real`, with pairs as just measured |
|---|---|---|---|---|
| As it was | 31.0 | 32.2 | 31.4 | 35.5 |
| Spread every receiver's streams over pairs | 30.0 | 36.0 | | |
| Choose sources by each pair's measured speed | 31.5 | 43.9 | | |
| Eight streams to the end | 32.0 | | | 37.0 |
| The same, unless the receiver is behind | | | 35.1 | 38.0 |
| A bound: the last two copies of a receiver have two connections | | | | 34.2 |
| A bound: they have all three replicas as sources, at no cost | | | | 32.5 |

The first two columns are from before receivers were chosen by their recent speed. None of these rows shipped.

- **More sources end in comparisons.** With slow leavers, the receivers were done after 31 and 35 s, and the drain went on for 5 and 8 more. A member runs four comparisons at once, and a slow leaver is still some shards' partner. A copy already leaves a slow source, so four of those cost only 1.2 s.
- **A receiver's rate follows its streams,** on real machines too: 223 MB/s with 6.7, 175 with 4, and 50 with 1. So we expected that keeping eight would win back the fifth that the rate falls by. Half of the receivers did end 1 to 2 s sooner, but the last ended
  later, since a begun copy is dear to pass on. This rests on the simulator alone.
- **Several connections would gain 4%,** and several sources 8% at most. Only their effect was simulated. The first needs a new message, which format 3 doesn't allow beside 0.6.0. The second needs rows at one entry from replicas whose files differ.
- **Repeating a late copy on a second target wasn't built.** A moved copy also starts from nothing, so a repeat ends sooner only when the move was a mistake. Moves now waste under 1% of the bytes.

## From the last byte to `converged`

| Step | What it waits for |
|---|---|
| Drained | The learner's last entries, and two commits for its epoch. The operator looks every 29 ms |
| Verified | Each replica's reading of its log's end. A primary asks again every 50 ms, or after a quarter of the time so far. That poll was left |
| Destroyed | A ticket, the second proof and a last look |
| Converged | Each agent kills its pod, asks, moves the folder aside, and asks again, which takes a roll call. **That had a timer** |
| Seen by the benchmark | Its poll of 200 ms, and a round of pings |

A folder goes only once the keepers have saved the request. But a destruction empties hosts, and emptied hosts stop being keepers. That takes two more records, one after the other, and each made the request unsaved again. An agent that
asked just then was told no, moved its folder back, slept 250 ms and began again. Its question now waits for the saving, for a second at most. The roll call [must follow that wait](bugs/folder-goes-on-a-roll-call-from-before-a-wait.md).

From the last pod's end to the last folder's, 15 members going to 9 took 0.32 and 0.53 s before, and 0.27 and 0.38 s after. Those are debug builds, alternated at a load average of 190, so they show little.
