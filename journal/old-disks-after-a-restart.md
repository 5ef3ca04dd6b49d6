# Old disks that pass for current after a restart

Both cases are of block snapshots, which no stamp on a file shows.

## Old coordinators beside late members

**Problem.** A new leader waited about a second for members. With the five that knew better 10 s late, 30 of 30 reads were stale (`old_coordinators_beside_late_members`).

The lease alone would stop those reads. But the old map would still open epochs, under numbers that lost ones had, and so erase the evidence. So a shard whose replicas have all
restarted gets no epoch until the leader has met most of the weight. Repairs of other shards don't wait. The last shard of a restart opens no later than before, though the first may.
`map-version` is now synced, at most once a second and only while the map changes.

**No system can tell** this from a power cut before the lost commits, if most members were down for those commits or have gone back too.

## Commits that nobody recorded

**Problem.** Shards serve without the coordinators, so "the last 5 s" had no bound. 30 s of writes were reverted (`old_disks_while_coordinators_were_down`).

| Way | Against |
|---|---|
| Stop writes while nothing is recorded | Healthy shards must serve |
| A replica notes the gap on its own disk | A snapshot from before the outage has no note |
| Send commits to a few other members | A restart may not hear those few |
| Send them to all | Up to 160 KB a second to each of 1,000 members |
| **Every member notes that it has had no leader for 2.25 s** | A shard with two sound disks and an empty third then waits for a person |

Only the last was built. It costs two syncs a member for each outage. Since a leader meets most members first, it hears of the gap. It releases them once it has heard every primary and
committed their word.

At first the leader warned everyone once a request for a lease had told of replicas that lacked it, and the bound was given as 10 s. An independent test, by a model, cut the three off from everyone. Nobody
heard, they served out their leases, and 12.0 of 12 s of writes were lost (`old_disks_after_a_cut`).

| Way | Against |
|---|---|
| The leader warns whenever a shard is silent | It can't tell that from a power cut of three machines, after which `ebb forget` would never be enough |
| **A member with no leader serves only once a poll has warned most** | Requests wait if that poll is slow |

That script now loses 2.9 s. The worst case adds up to 5 s: a record of 1.25 s, 0.5 s until a leader that is cut off says that its commit is slow, 2.25 s and a heartbeat until the member acts, and
0.65 s for the poll, which is enough to go round a dead poller. One poll of 4 messages a member warns for all.

The same test paused one member for 6 s while shards waited for a dead machine. Its note put every shard in doubt, and nothing could release it, since those shards had no primary. `ebb forget` then did nothing
(`pause_keeps_forget_from_working`). The map now lists the epochs that ended with no doubt on them. It takes one commit, and only where a shard lacks witnesses.

At first a lagging record called for three witnesses, and a snapshot from before the epoch is none. So one old disk made two sound ones wait for `ebb recover` (`audit/run.py --seed 715395 --only splits`).
But a third replica with the same disk and too short a log is itself old. Going on then loses a write only if all three are snapshots, which three witnesses let through as well. The wait stays where the third is dead, empty or given up,
since two snapshots are then enough.

A second reading, by a model, looked for another way to the same disk with too short a log, and found none. Damage and copied files change the disk's id, and a replica drops a shard only once a later epoch is active.
What the rule does give up is three snapshots of which just one is from before the epoch. Those used to wait for a person, and now lose what the coordinators never recorded.

**A doubt that only the leader remembered.** In seed 7235290, member 1 woke from a pause of 4 s, had had no leader, and warned the others. A second later its disk was emptied and the power failed. The leader had released four members by then, but not member 6, which had just joined.
So the shard on members 1, 3 and 5 waited for `ebb recover`. That wait is right, since these two histories leave the same disks:

1. As above. Members 3 and 5 have every write.
2. The three replicas lose the leader, and warn each other and member 6, which is most of the weight. They take writes that nobody records. Then member 1 is emptied, and 3 and 5 are rolled back, notes and all.

The first guess was that the simulator's expectation was too narrow: it allows this wait only while a running member has the note, and member 6 had since been removed. But the simulator was right to object. The doubt was then only in the leader's memory,
so the next leader would have gone on, and lost the writes of the second history. Now a would-be primary that lacks witnesses, and is told of a doubt, notes it on its own disk. It holds the shard, so no proof can remove it.
A list of doubted epochs in the map would do as well, for a new step and stored field. `two_old_disks_still_wait_once_all_who_noted_the_outage_are_gone` serves the old data without the rule. It costs one sync, on a member whose shard is stuck.

Commits are now recorded each second, where it was every 5 s. Under load that is 0.8 more syncs a second on each coordinator.

**No system can tell** the last second, short of a fourth sync in each write. C loses its disk in both histories.

| | A and B |
|---|---|
| 1 | Lose power at t |
| 2 | Acknowledge one more write, lose power before anyone else has heard of it, and are put back to t |

`old_disks_while_coordinators_were_down --brief` is history 2, and still fails. Its writes end within 0.1 s of the power cut. With 1.5 s between, or with the disks put back as files, the shard waits. Recording at once after a quiet moment might make it pass, but would do nothing for a busy shard.

## The witness rule

It is now one function, in `witnesses.rs`. Its test gives each old replica one of eight true fates, and judges all 4,672 cases by what was acknowledged. Each of the rule's eight guards
is needed by some case. The first assertion added beside it failed in 2 of 300 seeds: a follower that had dropped its copy, and was then sent a late append, acknowledged a sync
that it had asked for before. It now forgets such syncs.
