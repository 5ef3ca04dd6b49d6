# When too little is left, wait

Two rules let Ebb go on once everyone had answered, on the reasoning that nothing better exists. That is true, and it isn't
proof. Both served old data and reported a healthy cluster.

## One witness

Copy a member's disk, write on, put the copy back with its mark gone, and wipe the other two replicas. The old disk was the
only witness, all three had answered, and clients read the old values.

Nothing inside the cluster tells this from a power cut in which two zones lose their disks and the third is sound.

| Option | Against |
| --- | --- |
| Go on, and warn | Stale reads, and new writes on top of them, before anyone sees the warning |
| Keep each shard's commit point in the coordinators | It would lag by a heartbeat, so it narrows the window and proves nothing |
| Keep the mark on a disk | It is copied and put back with the machine |
| **Wait for a person** | Two wiped zones with a reboot of the third no longer heal by themselves |

A person knows whether a disk was restored, so `status` says that going on loses nothing unless it was. Two wiped zones without
a reboot still heal, since the survivor's mark vouches for it.

Simply deleting the rule would have made a shard wait after any reboot while it had one replica. An epoch with fewer than three
takes no writes and escorts none, so a log that reaches its first entry has every acknowledged write. One witness is enough there.

## Coordinators that know their logs are short

A coordinator that rejoins with no leader needs half the voters, rounded up, to show logs that aren't known to have lost
anything. The exception for "all have answered" dropped that count altogether, so three damaged logs elected a leader from a map that
had gone back in time. `ebb recover` then saw a leader and didn't restart the quorum, and about 590 of 1,024
shards stayed unwritable.

Now the node's own log joins the count when all have answered, unless it is known to be short, and the count must still be met. With no
leader, `ebb recover` restarts the quorum, blanks the records and leaps past every epoch that members hold. All 1,024 shards take writes again,
and that half needed no change.

Writing the test showed a second fault. A start cut the damaged log and removed the mark, so the next start saw a clean log after what
looked like a reboot. The loss is now a flag in the log, and the file that showed the damage stays until one with the flag replaces it.

Waiting makes a false finding of damage expensive, where it used to be harmless. Two came to light. A kill between a new log's first sync and its
mark left the mark of the wiped log before it, so the first record now follows that mark. And the simulator let a crash keep an append and a later
compaction with no mark between them, which the real log's thread never does.

## One old coordinator beside lost logs

That rule still let one old disk with no mark make a majority with wiped or damaged logs: with one of three voters, or two of five. If the
other voters had missed a commit, it was lost. The simulator met this once, and we first narrowed the promise and kept that pair of
faults out of its runs. That was wrong, since shards already wait in the same position.

Now one count decides. Logs with a mark count in full, wiped and damaged ones not at all, and of the unmarked ones all but one. The total
must be half the voters, rounded up. This replaced both earlier rules, "enough others" and "all have answered", and it is shorter. It also closed a case that
we hadn't seen: a damaged node took its floor from others, one of which could be the old disk.

| After a power cut everywhere | Before | Now |
| --- | --- | --- |
| Every disk intact, or one of five lost | Goes on | Goes on |
| One of three lost, or two of five | Goes on, and may lose a commit | Waits for `ebb recover` |

The price is a person's command after those rarer cuts. The quorum's random test now runs that command where too little is left, and
requires it to keep every acknowledged change unless a disk was put back.

The seed's log from its days as sole voter needed a rule of its own, because a wiped voter looks just like a member that never voted. Each
member now says which voters its host has heard of, and the seed waits if one of those has no log, or if any log shows damage. The seed's own host
isn't enough, since a machine restored whole has an old directory too.

We thought that was enough, and 5 of the next 36,000 seeds disagreed. In each, the orchestrator's store was lost or old as well, and had overwritten every host's
list. The one trace that no store can rewrite is the data: shards are created only after other voters have joined. So a sole voter with no mark also waits if
any member holds a shard. That covers the moments after `ebb recover` too, at the price of running it again if power fails just then.

Then 6 of the next 102,600 seeds disagreed. In five, the data had moved to members that the seed never knew, or the holders' disks were old too. But the
seed's own log ended in the change that made the others voters, which is proposed only once they have logs. Voters that its log proposes now count as named,
and those five pass. The sixth, 10049889, puts old logs back on two of three coordinators, which is beyond the promises; the schemes that did so are unchanged.

## The seed's old log beside another

We were wrong about that seed. It and two from the next 102,600 (11044714 and 11061830) were one story, in runs that lose disks without waiting for
repairs. One voter came back on a backup, which the rule allows for. Then the seed came back on its first log, and was counted as one more unmarked log. With
the voters that had missed the commit, those made enough. Two old logs are beyond the fault model only if nothing reveals them, and this one reveals itself:
a sole voter syncs each entry before it commits, and records that it has company before anything can commit without it.

So a log that shows a sole voter, and ends before anyone's applied entry, now counts as damaged. Others apply that to its summary. The seed also writes the
finding to its log, because a checkpoint from a peer would otherwise make it look like any voter that lags. We didn't narrow the simulator.

| | Without `OldSeedIsDetected` | With it |
| --- | --- | --- |
| The three seeds, on their old random stream | All disagree | All hold |
| 100 seeds of the scheme `OldVoterBesideOldSeed` | 53 fail | None disagrees. One fills a disk before any fault, as it does under another scheme |

The price is that the seed's first log and a power cut, with three voters, now wait for a person.

## Could one sign do?

A sole voter with no mark stops for a member's shard, for a wiped voter that its own log or some host names, and for any damaged log. We looked for one
that covers the rest. With each switched off in turn, 200 seeds of `SeedBesideLostVoters` all agreed, so the signs mostly come together. But they read different
disks, and each of the long runs above had five seeds that the signs of its day missed. The coordinators' stories now have a test in which shards, a host's list, or the seed's
own proposal is the only trace, and one that splits the history with none. The single rule that covers all is never to go on, as controllers do. A
power cut in a new cluster's first moments would then need a person, against promise 5. So they stay.

## A list with only the seed

Three of 100,800 later seeds (40012159, 40055799 and 40096850 at `5a8489c`) split the history again. Two schemes had combined into a state that neither makes: the seed's
first log, which names no other member, beside a host's list that names the seed as its only member and coordinator. The seed had nobody to ask, and went on at once.

We first took this for a state that can't arise. It can: a list has only the members that have addresses, so a copy of the host from the first moments may hold exactly that.
But no cluster has fewer than three members, so a shorter list is now known to be partial, and the seed waits for a longer one. The scheme `SeedWithRebuiltDirectory` now makes this state half
the time. Without the rule, 9 of its 100 seeds fail, as do the three; with it, none does.

## What is left

- The seed's first log passes for current if no trace of anything later is left: no shard on any member, no other voter's log, and no host's list. That
  can't be told from a power cut during the creation.
- Two old disks that no mark reveals, on one shard or among the coordinators, are still beyond the promises.
