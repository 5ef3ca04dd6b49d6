# Recovery after the coordinators are lost

**Problem.** `ebb recover` restarted the quorum from the best log left, and then believed that log. The simulator
showed three results, and at first only noted or excused them.

| Seed | What happened | Cause |
|---|---|---|
| 403785; then 2970, 4895, 9853, 11115 | A shard went on from an older copy than one that was up | The old log didn't name the member with the newer one. Its replicas still passed for witnesses, and a settled record tells any other holder to drop its copy |
| 50944 | Member id 11 was used twice | The store was lost, the member's host was gone, and the log was from before it joined |
| 109 of 12,000 | Nothing could be done | No log was left, though members held the data |

The four later seeds came from a new check. Before a recovery the simulator reads every running member's disk, and
afterwards no key may be older than the best that it found. Until then, any state was accepted after a recovery.

## How much of an old log to believe

| Option | Against |
|---|---|
| Keep the records, and correct one when a member reports a later epoch | A record is sent as soon as its holder registers, so each path that acts on it needs its own guard. No log at all would be a second mechanism |
| Have members store their records, and merge those | A new stored format and a sync at each epoch change, for a rare event |
| **Blank every record, and ask members what they hold** | Even a current log is set aside, so no shard can be called proved |

Only the last was built. Members already report each shard's last position when they register, and the greatest
position is the best log. A blank record is never settled, so nothing is dropped. With the members and the shard count
taken from the orchestrator, an empty log is only the oldest kind of old one, and needed no code of its own beyond a
refusal while the old coordinators may merely be down.

The leader's knowledge of positions dates from registration, so it only makes the first guess. The proposed primary
asks every holder that is up, and declares itself unfit if a full copy is ahead of what it can reach.

A restarted quorum also can't know which shards a leaver once held. A leaver that it had never heard of would pass a
proof of no shards, so after a restart each proof covers all of them.

## Ids

No survivor need remember an id, so no record can solve this: a counter on every volume's label would lag, and could
go with the same hosts. The restart skips 10,000 ids instead. That fails only if more were used and wholly forgotten,
or if every trace of one recovery is lost before the next. Adoption after a lost or old store skips as many. One case
is left: an old store that lacks only a volume that was never admitted, and so is empty, on a host that stays away.

Versions and epoch numbers used to leap by 2^32 from the log's own. A second recovery from the same old log, or from
none, would land on numbers that members had seen. They now leap again past the highest epoch that any member holds.

## What the stricter primary found

Seeds 205646, 217369, 226446, 240692 and 257360 then never converged: each proposed primary saw a better full copy, on a member
that the leader took for a stand-in. Its copy had just come in, and the primary, which alone reported that, was lost
first. So these shards had waited for `ebb recover` with a current full copy running, and the earlier recovery could
pass over it. The target of a copy now reports it too, and is believed when there is no primary to confirm it.

Seed 9513 had no full copy left, but a log that reached back to the shard's first entry. Its holder was made primary,
and threw it away to start empty. It now replays such a log.

## Checks that can fail

Random faults met the first bug in 4 of 12,000 seeds, too few for the quick set. The `Amnesia` scheme moves a shard
and then leaves one old log, or none.

| Of its seeds, when it was written | Broke a promise |
|---|---|
| Without the orchestrator's list of members | 5 of 300 |
| Without the skipped ids | 121 of 300 |
| With both | 0 of 2,000, of which 798 had no log |

## A learner that the record had forgotten

In seed 98, two replicas were emptied and the third rolled back, so the best copy was a learner's. A split then called its copy off, and it crashed as `ebb recover` ran. The command went on from the old disk without asking for it, and lost a write.
Once the best copy at hand reached the epoch's first entry, it waited only for members that the record named. That assumed that no others had gone further, which is untrue of dropped learners, and of the members of superseded proposals.

It now waits for every member that ever held the shard, as it already did in the other cases. So a person may have more silent members to give up. Listing dropped learners among the former replicas would ask for fewer, but that list also steers repairs.
