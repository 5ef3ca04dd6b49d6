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
