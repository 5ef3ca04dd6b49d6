# Where a copy comes from, and which goes first

## The problem

A planned move always began from the replica that it replaced, since a copy from any other had to be compared at the end. That comparison now runs beside the copy. Four cases were slow, and each has a test in the director's
model, `sources`.

| Case | Cause | Rule | Before; after |
|---|---|---|---|
| A lone leaver | Its link carried everything | Another replica sends once the leaver has twice the streams of the receiver, and of that replica | 249 MiB at 25 MiB/s a link: 9.7 s; 2.6 and 3.9 |
| A large copy from a slow source | Its receiver had never been quick either, and took the blame | If neither end has been quick and nothing else waits, try another source | In the model, 3 GiB: over 200 s; under 30 |
| A dead link | Each shard waited 10 s for it | A link that fails one copy is tried last for five minutes, or until a copy gets through | In the model, 64 shards: 88 s; under 20 |
| A small request during a large one | The largest shards went first | The request with fewer members goes first, and the larger starts no copy from its sources | In the model: 48 s; under 39, where its receivers need 31 |

The replaced replica still comes first, since any other costs two more readings. Within one machine it is kept however busy it is, because all share a disk.

## A fixed rate holds for senders

A lone leaver could send at the cap times its receivers. Now a shrink under a cap takes what its senders need, which for 90 to 54 is 1.5 times as long, and the dry run says so.

## What failed

- **A small retirement under a cap is still slow.** `small_retirement_waits_for_a_large_shrink` went only from 34 s to 29, and to 37 once senders were capped and shards kept in cells. Priority can't help once its shards' new homes are on two or three
  members, each held to the cap. Placement would have to spread them, which makes more replica sets.
- **Keeping a slow source for the shards that only it has.** A growth from sources of 10 to 200 MiB/s ended with 100 s in which only the slow ones sent, and we took that for bad choices. The rule gained nothing: a fifth of the
  shards had no other source, and needed 201 s.

## Not built

- **Receivers that pass copies on.** When whole sets leave, the leavers need 167 s where the receivers' links need 112. But a copy of a copy must be compared with a leaver, which reads the shard again, and a
  learner can't be a source yet.
- **Several streams for one shard.** One stream has carried 1,062 MB/s at a round trip of 2 ms, once the kernel sized its buffers. It would matter where a cloud caps each flow.
- **Priority between clusters.** Each has its own leader, so they share a machine by their paces alone.

## Receivers that are behind

When a person names the hosts, a receiver gets its shards from one or two leavers, and a slow pair of machines holds it up while other replicas idle. A source was passed over only if it was crowded, never for the pair.
A receiver is now *behind* if it needs 1.2 times as long as all do together. It then takes any source that is less busy, or from which it has fewer streams.

These are seconds in `ebb-drain-sim --writes 50` on uneven machines, with the proof, for one seed each. The last column is the mean of four, with `--from 30 --to 18 --gigabytes 5 --shards 512`.

| Another source sends | `--named`: in all; the drain | The most junior leave | 5 GB a member |
|---|---|---|---|
| Only if the replaced one is crowded, as before | 1,842; 1,841 | 847 | 31.4 |
| Also if it is less busy, to a receiver that is behind | 1,628; 1,338 | | |
| Also to spread such a receiver's streams over pairs | 1,631; 1,631 | | |
| **Both** | 1,615; 1,327 | 781 | 29.2 |
| To spread every receiver's streams | 1,690; 1,404 | | 31.1 |
| In place of a slow source, for a receiver's last four copies | | | 32.1 |

The chosen row's last two figures had the last row's rule too, which gained nothing by itself and was dropped. Without it, two seeds of `--named` took 1,667 s on average, and 1,388 for the drain. With 1.5 in place of 1.2, the first two columns were 1,727 and 804. On even machines at 10 Gbit/s the rule took 215 s to 210. With one leaver at 100 MB/s it took 218 to **240**, nearly all
of it in the last 1% of the bytes. That may be the seed's luck, since the code from before all these changes took 234.

**Named hosts still drain more slowly than with 0.5.0,** which took 891 s to the last byte. The slowest simulated machine takes in 84 MB/s, so its even share of 133 GB needs 1,580 s, before it reads anything back. To end sooner it must pass
shards on. Each of those keeps two replicas where they are, so every other receiver for it is a new replica set. 0.5.0 ended with 633 sets, and this ends with about 70. No choice of sources changes that.

## A small request beside a large one

Its copies went first, but to the three members that the plan had put in its leaver's place, and mostly from the leaver. Under a cap of 1 MiB/s, a host with 48 MiB was free after 38 s (`small_retirement_waits_for_a_large_shrink`). Its five
possible sources need 10 s, it takes 12 with no other request, and the script allows 16.

| Each adds to the one before | Seconds | Replica sets in the end, of 21 |
|---|---|---|
| As it was | 38 | 18 |
| Receivers pass the request's copies on, by its bytes alone, and may open sets within a cell | 18 | 29 |
| Only to members that already share shards with both other replicas. Its copies don't wait for a free stream | 32, 15 | Not counted. Its shards were in 8 sets, against 13 |
| Under a cap, a source costs only what it is already sending | 15, 18 | |

The leaver had looked the cheapest source, since the others were receiving too, and so had nine streams of 0.1 MiB/s. The script still fails in some runs. The other receivers begin only after 2 s, when speeds are first known.
