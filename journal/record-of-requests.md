# One ordered record of requests

## The problem

Labels had become a second replicated store, with three kinds of version vector and a merge rule for each field. Each field that a rule left out was a bug. Five were
open: an unsaved request exited 0, an empty host lost its retirement, an old store revived a destroyed cluster, a member without a folder held a change for
`replaceAfter`, and cut-off controllers acknowledged requests that were then lost. Rollouts went with the store, and a member's number could come twice.

## The design

It is a quorum register, with the store as its one proposer. The essays in `api/record/` and `orchestrator/core/keepers.rs` give the rules.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who holds it? | Up to 3 keepers a zone | The cluster's own labels: a new cluster has none, nor has an empty host, a rollout or a grave. A write to any host of 3 zones also needs a read of *every* host in the other zones, so one dead host in each of 3 zones would block. Every agent: 3,600 syncs of the whole record for each request. |
| One record or many? | One for each subject, saved together in one file | One serial for the fleet: labels and hosts' own copies couldn't then stand in for lost keepers. |
| Which quorums? | Half of the zones' votes to write, over half to read | A plain majority of hosts: losing two large zones of five would stop requests. |
| Replacing keepers | Joint consensus | The store's word alone: cut-off controllers could appoint their own side, and acknowledge requests. |
| Requests before the keepers are read | Drafts, which apply, exit 1 and outrank only the copy they began from | Refusing them: `forget` is refused for a zone's last host until the zone is emptied, which is a request. Letting them win, as before: that undoes a request that exited 0. |
| Members' numbers | Saved before the folder is made | Skipping after every restart, since any store may be old. The skip of 10,000 stays for earlier releases' labels and lost keepers. |
| Renumber everything at each term? | Only drafts, and what a request names | Everything: each restart would rewrite every label, and forgetting keepers would bury a request that later turns up. |

The alternatives were reasoned about, and not built. A stamp on the store wasn't needed: every start reads the keepers anyway, which also covers block snapshots.

Two things are still merged, because they are facts and not requests: that a database has run, and what `ebb recover` passed over. A draft that loses must not take those with it.

The coordinators still keep the number of the latest request, since that holds a shrink whose unsaved cancel was lost. The number now counts pauses too, which replaced
the separate question about a pause. That question could undo a `resume` that had exited 0.

## What the simulator found

`sim run --stores` makes 40 random commands a seed, on 3 to 5 zones. After each it loses the store, puts back any earlier one, or starts a second group of controllers, while up to 70% of hosts are away.

| Seeds that failed | Cause |
|---|---|
| About 20 of 200 | An old store had a volume that never got its folder, and released it after another store had used its number. Such a volume now goes if the newer roster lacks it. |
| Over 50 of 3,000 | A zone's only unretired host was dead, so nothing could be saved in 3 zones. A retired host now stands in. |
| 2 of 3,000 | A roster from an earlier term counted as saved once most keepers had it, and one from a term between then won. This is Figure 8 of the Raft paper. It is now renumbered first. |
| 1 of 6,000 | A destruction was never saved, the cluster went on, and then the store with that grave was put back. Graves were an exception to the order, so it won. They no longer are, and no folder goes before the keepers are read. The first guess was a host's note of the destruction, which has no serial. That was wrong, but it could do the same, so it now only holds back that host's folders. |
| 1 of 7,900 | An unsaved creation turned up after a later cluster of its name had been destroyed. A grave now has the number of its last request, and the earlier creation gives way to it. |
| 1 of 9,900 | The fix for the note let one join hold back a volume and then drop it, which the invariant on tombstones took for a lost folder, and panicked. |
| 1 of 13,800 | A request that changed nothing renumbered its record only once in a term, so other controllers' unsaved pause outranked a later `resume`. It now always does, which rewrites that cluster's labels. |

Without each guard, the first failing seed was 1 (`LaterRequestWins`), 92 (`DraftsGiveWay`), 35 (`TermIsSavedFirst`) and 0 (`NumberIsSavedFirst`).

Two wrong guesses showed elsewhere. Joint consensus from the very first host left a new installation stuck if that host went away, so it begins with the first cluster or the third zone. And a command waited 5 s for
frozen keepers, long enough for the operator to be moved. It now waits 3 s for silent keepers, and 10 s for those that still report.

## What remains

- An unsaved request can be lost. With its hosts away and the store put back, everything in reach is the same as if nobody had asked. It can also turn up later, even a destruction, until the
  record of its subject has changed again.
- A copy of the store from before its first host joined is still the same as a new installation, if only new hosts then join it.
- A keeper whose disk went back by a snapshot of its blocks counts as read: all that is in reach is then the same as if the request had never been made. That hides a request only if the store is old too, and the other keepers that saved it are away.
- If over half of the keepers are down, requests exit 1 and no member is added until enough return or are forgotten, even if other hosts are up. To that side it looks like being cut off.
  They must die within 5 s of each other, except that a dead zone keeps its vote: with two zones of five down, two more keepers are enough. Empty hosts used to fill a zone's three
  places, so switching off six beside a cluster of three stopped it from growing (`most_keepers_die_together`). They now only stand in. Small fleets have fewer copies for it, but still one in each zone.
- If an unsaved destruction is lost with the store after it has deleted some folders, the cluster returns without them, and waits until its spec is applied once their hosts are back.

## A request that turns up later

In `unsaved_request_turns_up_later`, a pause reaches one keeper of three, and exits 1. The store goes back, and `status` shows no pause. Then that keeper returns, and the cluster is paused.

We built two ways to bury such a request, both in [one patch](../experiments/attempts/bury-unsaved-requests.patch). Each passes that script, and the simulator's 303 seeds of lost stores.

| Way | Tests of the core that then fail |
|---|---|
| Renumber every record when a term begins | 2 |
| Once a term has begun, drop any news from an earlier one | 4 |

Both fail in the same way. "Most keepers lacked it" doesn't show that a request was never saved, since those keepers may have old disks. In
`a_destruction_waits_for_every_keeper_since_one_may_have_an_old_disk`, both buried a `deletionProtection` that had exited 0, and the cluster was then destroyed. Both also left tombstones for a restored cluster's folders.
The simulator passed, so its seeds don't reach these cases.

A late record looks the same whether it was acknowledged or not. Letting it win revives a request that somebody did make, and that said it had taken effect. Burying it can lose data. So it still wins.

## An independent test

These held on real processes: 15 keepers retired in a shrink and switched off, two zones of five down through a lost and an old store, creations just after each of six failovers, full disks
on every keeper, old copies on two keepers of three, an unsaved destruction put back after a later request and after a namesake, and two groups of controllers with hosts on both sides.

| Found | Fix |
|---|---|
| We had argued that a lost store which only new hosts have joined (seed 13307) is the same as a new installation. It isn't: its token was there before it. On real processes, applying the spec again gave the name to an empty cluster, and every client got `NOAUTH` from then on. | A new installation writes to its store before it creates its token. An empty store beside a token is marked, and takes no term until a host shows it a record or a label. It costs one more sync at the first start. |
| A keeper whose files were put back counted as read. With an old store, and the two other keepers that had saved a `deletionProtection` away, `--destroy-data` exited 0. | The host's folder has a [stamp](stamps.md) with the serial that it last saved. Old or copied records are still adopted, but their host doesn't count. It costs a rename for each save, and no sync. |
| `ebb maintenance --rolling` ignored that its requests weren't saved. We found that by reading. | It stops, and exits 1. |
| Keepers were the hosts that joined first. Switching off 15 empty hosts of 18 took 8 of the 9 keepers, and a whole cluster could not grow. | Hosts with members come first. Keepers now also change when one is emptied or an empty one can be replaced. |
| With one zone's three keepers dead, and three other hosts up there, a request exited 1 after 3.4 s, naming nobody. They were replaced 2 s later. | It waits out its 10 s while a replacement can be agreed, and names the keepers that didn't save it. |
| A cancel undid keys that a person had changed and then set back to the rollout's values, and so shrank a cluster from the 15 members just asked for to 10. A waiting file did the same to a label. | A step is rebased before each request of a person's, and not only once. |

Making *only* hosts with members keepers would close the rest of the second. We reasoned against it: a small cluster would leave one keeper a zone, and with two zones down one more host
would stop its own member's replacement. Any fixed quorum has some such set, but another choice would have another, so this stays a known issue and no part of the fault model.

## Cost

On 20 hosts in 5 zones with 20 members, alternately, three runs each. The machine was busy (a load of 70 on 32 cores), and the new build was a debug build with other changes against the last release's
optimised one, so the times are only upper bounds.

| | 735e710f | New |
|---|---|---|
| `pause` or `resume`, median of 20 | 44, 54, 34 ms | 58, 62, 44 ms |
| Create and wait | 686, 634, 422 ms | 838, 780, 514 ms |
| Delete every pod and wait, median of 3 | 337, 263, 207 ms | 370, 344, 251 ms |
| Restart the orchestrator, and pause | 380, 376, 240 ms | 355, 305, 343 ms |

The counts are exact. A request is written by the 15 keepers, with two syncs each, of 13 kB here. Other hosts keep 1.3 kB. Deleting every pod wrote no record at all. A new volume waits for one round of
keepers' syncs. A start of the orchestrator or a change of keepers has every host write its small copy two or three times.

A request about a host no longer sends every cluster to every agent. A change of a cluster still sends that cluster to all of them, because every gateway serves every cluster.
