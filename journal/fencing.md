# Fencing a side that a recovery can't reach

**Problem.** One partition, and the `--give-up` that Ebb itself spelled out, were enough to lose writes.

| Script | Before | Now |
|---|---|---|
| `recovery_in_two_zones_overthrows_three` | 200 of 200 later writes undone | Refused, and none undone |
| `unwritten_recovery_gives_way`, the same with a false `--switched-off` | | None undone |
| `given_up_side_serves_stale_reads` | Stale 10 s after the overwrite | The read is refused |
| `two_groups_of_coordinators` | Accepted, and not kept | The write is refused |

[An earlier note](bugs/two-groups-of-controllers.md) rejected a majority's lease, since a cluster must outlive two zones of three. It takes no
writes then anyway, so that was a wrong reason. The price is real all the same: with half of the weight down, shards that still have their replicas now stop.

## Who renews a lease

Only the last was built. The other figures are worked out, for 1,000 members.

| Way | Against |
|---|---|
| The coordinators' leader | Healthy shards must serve without it, so a second way would be needed, and seldom run |
| Everyone asks everyone | 500,000 links |
| Gossip of when each member was last heard | 4 KB a message, and news takes about 10 rounds |
| **One member polls, and the rest take over what is left of its lease** | Needs a way to replace that member |

The messages go over the links that shards use, so the simulator and the model run them with no plumbing of their own. A renewal is 4 messages a member, every 5 s.
With the first 400 of 1,000 dead, all usual pollers among them, no other lease lapsed, on under 10,000 links. Across each of the 2,048 cuts of 12 members, just the
lesser side lost its leases.

**20 s.** A lapse after a pause costs only a round trip, since requests wait for the renewal. So the length need only cover 5 s of age, 3 to 10 s to find another
source, and slow links. A minute would add 45 s to each recovery for no gain. The wait is 23 s, for a clock that is an eighth slow.

**No grace at a start.** It would let a restarted member on the far side serve again. The first version answered a member that asked before the poller had its own
map with "no lease", which would have cost 0.5 s, and in a slow restart it would have set a dozen members polling. Both were found by reading. In the model, every lease
is there before the last epoch opens.

## Weights that change

A member that is cut off keeps its old weights. Six of nine, cut off while the cluster grows to 15, still have most by theirs, and the other nine have most by the
new ones.

| Way | Against |
|---|---|
| Joint majorities, as for Raft's voters | Replacing a dead majority could never end the outage |
| **The recovery assumes the worst weights** | A member added while another is away doesn't count until that one returns or is removed |

Heartbeats carry a digest of each member's weights, and the operator stores the members that all weigh. A recovery counts only those for itself, and everyone who is silent
against itself. Three scripts that cut the power just after creation were then refused with three zones of five up, since the digest had yet to arrive. Members now report new
weights at once.

An independent test, by a model, found two accepted requests that stopped a cluster which had two zones of five down and served everything. A maintenance of one more host was
called safe, and 128 of 128 writes were then refused. It is now judged by the weights too. And emptying a live zone took its weight away at once, which left two of four. A leaver now keeps its weight
where nobody stays in its zone, until it is retired or lost. Letting all leavers keep theirs would have made a shrink depend on machines that hold nothing any more.

## What is revoked

Raising the lineage isn't enough. The coordinators may have kept their quorum, and one member that hears both sides keeps the far side's leases alive. So a grant
is never refused, and carries the revoked epochs instead. An epoch of which one process has restarted can't serve, so the common recovery after wiped disks doesn't wait.

## Members that the store can't name

Four signs of an old store gave way to one rule: `--give-up unknown` is needed unless most of the best log's voters show their logs. Such members can't be weighed, so they
need `--switched-off` too, unless a leader has named every member to this very orchestrator. Letting that also waive `unknown` was built, and dropped to keep the rule free of
exceptions. It would have spared about ten scripts a flag.

## Giving way

Lineages only rise, everywhere, so the data gives way and not the number. A shard that has had no epoch of three replicas since its recovery goes back to a better full
copy that registers. While switched-off members are returning, such a shard stays read-only for up to 10 s after each, or the first from a third zone would open it for writes.
A shard that could take writes, but got none, doesn't give way.

The first version always gave way. Seed 398 of `--both-sides` showed the harm: the recovery had gone on from a deposed primary, reads had seen its unacknowledged entries, and
giving way took them back. A recovery that fenced now gives way only to a copy that surely extends its own. One that didn't has two histories already, and keeps the one with
acknowledged writes.

## Checks

`sim run --both-sides` keeps clients on both sides, and lets the history fall back only at the decision, and only for the listed shards. Without the lease, without revocations
in grants, or without the need for most, one of the first 30 seeds reads a stale value. The last guard at first survived every seed tried, which showed that the plot never restarted a quorum.

## What no system can tell: a false "switched off"

| | Three zones of five | The two others, and the person, see |
|---|---|---|
| 1 | Burn down | Silence |
| 2 | Are cut off with their clients | Silence |

In 1 the two zones must be recoverable, so they are in 2. The three see in 2 just what they would if the two had burned down, when they must serve. So both sides serve, and only
someone who can look at the machines can prevent it.

The test beat this for a cut that spares the agents. They go on reporting the members as running, which is no silence, and yet the flag was believed. It now counts for no such member.
With the agents cut off too, nothing was found that differs.

## Cost

Not timed, since the machine was busy. A request costs its primary two more comparisons and a look-up in a map that is nearly always empty. A member sends or receives 0.8 more messages
a second, and the poller 0.8 for each member. A peer takes 5 bytes in a map, from 4.
