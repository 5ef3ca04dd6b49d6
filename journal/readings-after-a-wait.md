# Readings after a wait

## The problem

Replicas are [read back beside the drain](reading-back.md), and a reading counts for 30 minutes. That is sound only if the proof follows in the drain's own course.
0.6.0 renewed an exclusion after [the waits on a list](bugs/hold-ends-on-an-earlier-reading.md). A second list said which waits keep a leaver, and the two had drifted apart. Independent tests then damaged the staying replicas during five other waits, and each time the last sound copy went:

| Wait | Why the list missed it |
|---|---|
| A staying member is off for a maintenance | Only a maintenance that leaves under three zones was on it |
| A pause, with a lost store | Only members with a ledger stage were noted, and a pause marks nobody |
| A hold, with a lost store and a late host | A member with no volume is proved by another path |
| A seal | It was on the other list only |
| A shard that lacks a replica | The coordinators refuse the proof, so the operator saw no wait |

## Options

| Option | Verdict |
|---|---|
| Add the five to the list | The next reason would be missed too |
| Invert the list in the operator: note every drained leaver whose proof can't run | Kept, but it isn't enough. The operator can't note anything while it is down, frozen or cut off, or while the orchestrator is. Nor does it know which shards a leaver held |
| The operator notes all drained leavers while any shard is short | Rejected on paper. A dead member would then hold up the removal of one that shares no shard with it, and a rolling maintenance every shrink |
| Renew at each new lease | Our second idea. A lease lasts as long as the operator's process, so it misses a freeze, a partition and a dead orchestrator |
| The leader sorts its refusals into faults and the drain's course | It misses every wait in which nobody asks |
| **The leader knows only what progress looks like, and any other time is a wait** | Kept |

A removal is *on course* while leavers' shards are being copied, or while its proof is asked for and all its shards are whole and up. The comparison of twins counts as reading. When progress resumes after a gap, the leader renews the exclusion.
A new leader doesn't know how long a drained leaver has waited, so it renews all of those. It leaves the others alone, or each deletion of pods would read everything twice.

The earlier entry rejected this as "a timer", since "a slow proof would renew for ever". Two things answer that. The clock runs only between requests, and not during the reading. And the gap that is allowed is twice the shorter of the last two, from 5 s up to a minute, so an operator that is always slow costs two more readings.
Our first rule went by the last gap alone. A test of the fix then lost data when the operator was cut off for 20 s just after a hold of 35 s (`second_wait_ends_on_an_earlier_reading`).
A leaver that isn't drained yet is allowed a minute, since copies rest for clients' latency and while pods restart.

The operator's notes stay, because they are exact: a hold of one second is renewed too, and so is one under a leader that still runs 0.6.0. They now come from the same list that keeps the leavers. A pause also notes leavers that aren't drained.

The leader names a renewal by the map's next version, raises the version, and tells members only then. So it needs no new command, and works before a finalize.
At first none was committed, and the same test showed that one restart of the leader forgot a closed window in mid-drain (`new_leader_forgets_a_closed_window`). So a drain that stands still for a minute is now committed as a renewal, and a new leader distrusts every leaver of a paused drain.

### Room

A wait for room was exempt, for fear that reading puts compactions off and so brings the wait back. The operator still doesn't note it, but the leader can't tell it from any other silence, so one of over 5 s now costs a reading.
Compactions are put off for the whole removal and not for the reading, and that ends at 90%, below the 95% at which leavers are kept.

### Spare copies

A member that frees a copy asks the replicas to read theirs back, unless one was made from that copy. That exception had no end, so `ebb cancel` after a hold of days freed every copy unread. It now lasts 5 s, and never applies to a member that has been leaving.
Its request names no exclusion, and any pass of the last 30 minutes used to count for it. Now only a pass since the first of an unbroken series of such requests does. The proof for a volume whose host returns after its member was forgotten is renewed like any other.

## The life of a pass

A pass lasts 30 minutes, or twice as long as all passes took. That time left out the pauses. With reads capped at 15 and 25 MB/s and 500 requests a second, a member counted 10.5 of 42.4 s, and 6.1 of 20.7 s.
So once a reading takes over 30 minutes, as 225 GB at 125 MB/s does, its first passes would lapse before its last. With the 30 minutes patched to 10 s, a removal was still at `drained` after 180 s. Pauses now count.

## An attempt to drop the 5 s

We built the rule with a floor of 1 s and [with none](../experiments/attempts/renew-after-any-gap.patch), so that only twice the usual gap is allowed. A hold then ended on real processes, three times for each, with about 350 MB of data and at a load of about 200:

| Floor | The model's wait of 3 s | Readings after the hold | The volume went after |
|---|---|---|---|
| **5 s** | Missed | 1, 1, 1 | 1.5 to 1.9 s |
| 1 s | Found | 2, 2, 1 | 1.5 to 3.1 s |
| None | Found | 2, 2, 2 | 2.3 to 2.9 s |

With a floor of 250 ms or none, the model also read again while the proof was asked for steadily. So a lower floor takes the operator's own jitter for a wait, in 5 runs of 6 with no fault. Each time costs a whole reading, which takes minutes at full size,
and jitter that comes more often than that would keep the removal from ending.

Nor does the exception go. Some time passes between any reading and the deletion, and damage in a short wait is no likelier than in as many seconds of the drain, which may be 30 minutes. The 5 s stay.

## What is left

- A fault of under 5 s that only the leader sees renews nothing. `damage_from_a_wait_of_three_seconds_is_found_before_the_proof` is expected to fail.
- While other leavers' copies run, a drained leaver's readings age as they do in any long drain, up to their 30 minutes.
- An outage of all coordinators renews nothing for a leaver that isn't drained yet, unless the machines rebooted.
- A member that drops out for over 5 s, more often than the reading takes, keeps the removal from ending.

## Cost

A wait late in a drain costs one more reading of the leaver's shards, at full speed. A cancel has each shard that had already moved read back on its three replicas.
