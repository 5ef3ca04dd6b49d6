# A status that can be believed

## `converged` just before a failover

The audit once saw `wait` return 70 ms after three zones were thawed, and 11 shards on stand-ins a moment later. To reproduce it, we froze
3 of 5 zones of a 10-member cluster under 1,000 requests/s for 1.1 to 2.5 s, thawed them, ran `wait`, and read `status` for 0.5 s.
It relapsed in 10 of 29 rounds, always within 30 ms. It was not rare, only rarely tried.

The code had three ways for the leader's view to be behind. We fixed them together, so their shares aren't known:

- A shard counted as whole while a failover for it was already proposed, or a stall was reported and not yet acted on.
- A member registers first and reports its stalls afterwards, so for a moment all were up and nothing was wrong.
- A member counted as up until its heartbeats were missed, which after `kill -STOP` takes over a second.

| Option | Why not, or why |
|---|---|
| Say `converged` only after a quiet second | It adds that second to every creation and shrink, and still misses a freeze just before the call |
| The orchestrator pings each member | It needs a connection to each of 1,000 members, and learns nothing of stalls between them |
| **The leader musters its sessions** | One message each way for a member. Sessions are ordered, and a member repeats its standing reports before it answers, so the leader knows of every stall by then |

With the muster, and with pending failovers counted, the same loop relapsed in none of 52 rounds, in two runs. The operator doesn't muster: it polls
often, and what it does on an observation is guarded by proofs. `wait` musters only to confirm.

A frozen operator has a pid and no heartbeat. But it asks for the next change as soon as it has the last, so the orchestrator calls it
absent when no such request has been open for 3 s. After 30 s it deletes the pod, which takes the lease too. It counts its own
checks and not the time, so a pause of the whole machine restarts nothing. The agent could have done this, but it can't tell a hung operator
from an idle one, nor fence it.

## Answers in place of the lack of complaints

Seven simulated runs in a large sweep had `status` too hopeful for over 8 s. The check then used the operator's observation, which rests on heartbeats,
as did the fleet table, the web page's list and `kubectl` whenever a cluster wasn't converged. In the four that we read to the end (10061136, 10080410, 10098801, 11060485), a dead or
paused member still counted as up, because the leader stretches its timeouts up to eightfold once members have been late. The other three made the same
claims under paused zones, hung disks and clock jumps. That patience is right for deciding on a failover, and wrong for a report. A ping had a hole too: it showed that a member was alive, but took
the absence of a stall report for a shard that serves. A primary that had not yet heard of its epoch passed.

| Option | Verdict |
|---|---|
| Shorter timeouts for reports alone | One more threshold, and still an argument from silence |
| List the shards served in every heartbeat | It costs every idle member four times a second, for a question that is seldom asked |
| Have each primary run a confirming round with its replicas | It would also find a broken link in an idle shard. But by our estimate a look at 40 clusters would send about 160,000 messages in place of 7,200 |
| **Each member answers the ping with the shards that it has in full and those that it serves** | No new message. The leader counts what both its own picture and an answer show |

Shards change hands while answers travel, so a drain would often show one shard too few as writable. The leader therefore asks again about such a shard,
after 10, 20, 40 ms and so on, and keeps the best that each was shown to be in. A ping no longer makes members repeat their reports.

### The check

The old check gave a wrong claim 8 s, began again whenever any process stopped or started, and excused a primary whose orders were held. The simulator now asks as the orchestrator does, and
requires each favourable claim to have been true at some instant between that question and its answer. With the members' word ignored (`MembersConfirmStatus`), 9 of 40 runs
with held orders and crashes fail it. Three claims rest on the agents' heartbeats (the database is down, it needs recovery, no stray folder is
left), and keep the 8 s, which nothing restarts any more.

For a while a person's `status` fell back on heartbeats when the pings were slow, and so did `wait` when it ran out of time. The audit then saw `wait` list a frozen member as up. Both now wait for the
pings, so an overloaded cluster's status can take up to 1.3 s.

Its first 100,800 runs found one more wrong claim, 23 times. During a joint change of the coordinators, the zones that could be lost were worked out from the union of both halves and from
the target, while Raft needs a majority of the old half too. The observation now carries the halves.

That sweep also found a member (seed 20050073) that was proposed as a shard's first primary, was cut off, and came back with no data. No later record named it, so it was sent none, and it held
that shard's requests for ever in place of redirecting them. A session's first map now ends any candidacy that it doesn't mention.

### After `wait` returns

`sim run --aftermath` asks every 20 ms from the instant that the last fault ends, and allows no failover once the answer is `converged`. It failed 12 of 5,500 runs, all in one way: the leader had
just decided on a failover, the member came back and answered, and the decision was not yet committed. A round now waits for such a step. It also waits for the next heartbeat of a replica that was last known to be in a long sync. A primary doesn't speak for a shard
in which a wait is within half a second of being reported as a stall.

What remains is a member that is sidelined up to half a second after its disk has recovered, since a long wait counts toward its score for that long. Holding `converged` back while any score is rising
would make `wait` depend on noise, on machines of which one is always slow. The guarantees say so instead.

## An answer within a second

In a shrink of 1,000 members, 3 of about 100 calls of `status` or `--dry-run` took over 1 s. The orchestrator waited 0.9 s for the leader, and
1.3 s for a muster. And a question asked just after every pod was deleted searched its first, dead addresses until it timed out, so
`wait` took 1.1 or 1.5 s instead of 0.12. The search now follows new addresses, and a person's question has a deadline of 0.7 s.

| At the deadline | Verdict |
|---|---|
| Say that the database is down | Built first. It is false of a cluster that is only slow |
| Always show the last figures | It would hide the first seconds of a real outage |
| **Show them, with their age, only within 5 s of an answer that came late** | Lateness is evidence of overload. Old figures never count as converged, and nothing is decided on them |

On 2 busy cores the old figures showed a frozen leader as up, because some answer in the 5 s before had been late. The leader is the one member
that is known not to have answered, so old figures now show it as not up. A leader that is only slow reads the same way, beside the figures' age.

A muster that is still out at the deadline is waited for only if the answer would otherwise be `converged`. In the next 1,000-member shrink the slowest of
73 calls took 759 ms. One showed old figures, and three said that the database was down. That was true at the deletion. But it was also
said once while a coordinator was being replaced, probably because the new leader was still sending 1,000 members their maps.

## Time left

The estimate was bytes left over the leader's smoothed rate, or over the operation's average when there was none. The first decays toward
zero while a drain waits for space, so the time grew without bound. The second counts an outage as slow copying. And until the exclusion
was committed, nothing was left at all.

Now the operator notes the rate every 5 s, leaving out stretches with a restart or a halt, and a held drain has no estimate. On a
capped 15 to 9 shrink that took 18.3 s, with `ebb down` and `ebb up` at 8 s, 30 of 32 estimates put the end between 15.7 and 19.0 s. One (35.6 s)
came from a dip in the present rate, and one (20.4 s) from bytes left that were 3 s old. The average now bounds the first, and bytes copied
since are taken off the second.

## A store lost during creation

A label can lag, so a cluster adopted from its volumes is presumed to have existed, and one that had not been bootstrapped waited for ever.
Labels alone can't prove the opposite. But a write needs 3 coordinators, so if no label says `initialised`, the roster is whole, and
every member answers that it has no coordinator's log, there is nothing to lose, and the lowest member is bootstrapped. With a volume
missing it can't be told from a host that is away, so `status` names the command and leaves it to a person.

## The fixed seconds of a shrink

Taken from the logs and events of `ebb demo`, on disk, while other work kept the 32-core machine at a load of 110 to 140. So they are upper bounds.

| Milliseconds | 15 to 9, two runs | 90 to 54, one run |
|---|---|---|
| Request to `marked` | 40, 27 | 203 |
| Request to the end of the first copy, which the demo slows | 228, 224 | 490 |
| Request to the new coordinators, alongside the drain | 198, 168 | 814 |
| Last copy to `drained` | 35, 56 | 82 |
| Last copy to `verified` | 60, 80 | 159 |
| Last copy to the last folder gone | 101, 133 | 294 |
| Last copy to the operation closed | 107, 160 | 309 |
| Deletion of every pod to the last one started | 81, 76 | 466 |

Each step is a synced write that the next one depends on. The only poll on that path is the operator's look at a running drain, every
10 ms plus 0.1 ms a member. A watch on the leader would save half of that once, so we left it. `wait` polled every 100 ms for members to
come back, which no write announces; it now starts at 10 ms.

## Two faults of the operator's timing

- **Uncertain writes in a rolling restart.** Once routes from a live primary were broadcast only every 500 ms, the 250 ms for clients to follow a
  hand-off ended before their maps changed: 0 to 7 uncertain writes in each 4 rolls at 400 requests/s, against none before. Hand-offs from a resting
  member are broadcast at once again.
- **Members that can't start were marked and cancelled again and again** (seed 3167). One that rejects its config is not replaced, but each new
  pod had no exit yet, so for a moment it looked merely dead. A pod now gets 3 s first.
