# A power cut with one dead machine

Going on by a timer, as chosen here, lost writes and was [withdrawn](waiting-for-a-person.md).

## The problem

After a reboot, nothing on a disk shows that its blocks weren't rolled back. So two replicas waited for the third, and two logs of
three elected no leader. One machine that didn't boot stopped 24 of 120 shards until `ebb forget`, or all 120 until `ebb recover` if it
had one of three coordinators (`power_cut_with_one_machine_dead.py`). If 1% of machines fail to boot, that is 6 clusters in 10, at 90 members.

## Shards

The wait guarded against two snapshots that both lack only the last second's writes, since stamps expose copied files, and the
coordinators' record anything older. The fault model already leaves that out.

| Option | Verdict |
|---|---|
| Go on at once | A third that is merely slow to boot would never be heard. |
| Go on once the third counts as lost | `two_old_disks_after_a_reboot.py` would lose writes, though that third's machine is running. |
| **The same, unless the operator says that its host is up** | Chosen. The operator only adds a wait, so shards go on without it too. |
| Begin an era, as `ebb forget` does | A third that came 20 s late would set aside every copy that it drops, which is up to 200 GB. |
| **Note in the map how far the two went** | Chosen. The third sets a copy aside only if its log goes further. |

A third that goes further is reported, but needn't have an acknowledged write: a primary often logs an entry that nobody else got. Its commit
point trails, so it can't tell which. A third that is replaced before it is heard has its whole volume set aside.

### A damaged last frame

| The last frame | The disk | Beside a dead third |
|---|---|---|
| Has one flipped bit, or is whole in the mirror | Is repaired | Goes on, with nothing missing |
| Can't be read, or a trailer, a later header or a stamp shows that it was synced | Takes a new id, and is no witness | Waits |
| Is spoilt, and nothing shows that it was synced | Drops it as a torn write | Goes on |

Waiting in the last case too was considered, and dropped, since a cut under load tears frames as a matter of course. One such frame loses nothing,
and nor does one old disk. An acknowledged write was synced on both survivors, and the next primary must reach the further of their two logs, so
the sound one supplies it. A log that lost its epoch's first entry is no witness, and one witness never does after a reboot. A dropped frame leaves the
log of a disk that is one sync old, which `two_disks_go_on_by_themselves_once_the_third_is_lost_though_one_is_old` stages for a primary and a follower.

A loss takes both survivors, each old or damaged in the same last write. The fault model counted that as two old disks before this change too.

## Coordinators and controllers

A and B return, and C is dead. If A is a snapshot and B lagged, a commit is on C alone. That is one old disk, and inside the fault model.

| Option | Verdict |
|---|---|
| Count both logs, and elect as usual | If C returns, two nodes have applied different entries at one index. |
| Commit on all three, or first note the laggard on most members | Exact, but every commit waits for the slowest disk, and every failover of a voter for the note. |
| The operator runs `ebb recover` | It takes each shard's best copy with no witnesses, and does nothing for controllers. |
| **The best log starts a new lineage, and keeps its map** | Chosen. Lineages already fence C, and shards go on by the ordinary rule of witnesses. |

Only the last was built. Controllers need no more, since a new lineage's leader reads the keepers as after any start.

Coordinators open no epoch until all zones but one have registered, on the disks that they had. That check comes after the restart, because only
a member that knows the new lineage has stopped following the old. The same is asked beforehand, so that a quorum which would be refuted waits for C.

The first design checked only for epochs that the map lacks. But the lost commit may be an activation: the map then has the epoch as a proposal,
while its replicas have taken writes. Proposals are always under way in a shrink, so they can't count as an alarm. The shard's next primary must
instead reach the furthest entry that anyone holds of one.

A sole voter is a majority too. So a power cut just after this restart, or after a recovery whose shards have opened, is covered as well.

## Read-only epochs

An epoch of two replicas shows writes that were in flight, and tells a deposed primary which of its writes were dropped. With one replica dead and
the other old, no log shows that it served. The first design counted on members' notes of the map's version, which trail by a second, and left that
second out of the fault model. That was wrong: the same faults used to end in a safe wait.

| Option | Verdict |
|---|---|
| Hold reads until the notes are synced in their own time | Adds up to a second to every loss of a zone. |
| Hold only reads of inherited entries | Misses the dropped write, which is refused and then comes back. |
| The leader asks for the notes, and activates the epoch once most are synced | Built first, and failed `a_copy_that_came_in_just_as_its_primary_was_lost_needs_no_recovery`: with most members down, a last copy got no epoch, and so couldn't be copied. |
| **The same, but it activates at once, and the epoch answers nothing until then** | Chosen. Reads need a lease from most members anyway. |

It costs a read-only epoch one sync and a round trip before its first answer, and again under each new leader. Epochs that take writes do nothing more.
Without the rule, `no_unaided_restart_forgets_an_epoch_that_served_reads` restarts from a map that lacks the epoch. Three more gaps showed on the way:

- The note was rewritten in place, so the cut could tear one that had been synced. It is now two files, of which the older is written.
- Only one voter was allowed to be old, but a whole zone may be, since it has one replica of a shard. The restart now waits if the unheard members and
  any one zone are most. Leavers count in that, as their exclusion may be a lost commit.
- That was asked only before the restart. It is now asked of the registrations after it too.

## Lost changes of membership

That argument weighed the notes by the later map's members, and the restart by the earlier one's. A second look, by a model that hadn't written it, broke it in three ways. Each takes
a power cut, a dead coordinator and an old snapshot, and each has a test in `reboots.rs` that passes only with its guard.

| The lost commits | Result |
|---|---|
| Admit a member, which then takes writes beside the dead and the old one. The rest are down, or have had under a second to sync a note | **Those writes are lost.** The restarted map doesn't know the only sound holder, and so doesn't wait for it |
| Take the weight of leavers that are down, so that the rest are most | A read-only epoch is forgotten |
| Are no more than the three that a deposed leader had logged and never committed | The same. Its log reaches the noted version by other commands |

| Option | Verdict |
|---|---|
| Wait for every member in the hosts' directories too | A host that was down or rolled back has an old directory |
| Require a majority of every membership since the last note | In a growth by 400, that is 400 sets |
| **Keep the *noters* in the map, and change them in two steps** | Chosen. The next set takes over once the present one has noted the version that names it, and only then may a newcomer join an epoch |
| Note the term beside the version | Exact for the third case, but changes the note, the registration and Raft's summaries |
| **Have a leader's notes pass all that an earlier one can have logged** | Chosen. It commits up to four empty commands first, once in its term |

Notes in three zones now do as well as most of the weight, since a restart goes without one zone at most and only one more may be old. So a change asks one member of each zone, and all only after 125 ms.
It costs two commits and a sync in each zone, at most eight times a second. A newcomer takes copies meanwhile, and a shrink waits for none of it.

The same reading found that a second restart forgot which versions the first had leapt over. They are now kept.
The simulator then found that a map which is distrusted lifted the wait for notes, since its blank records have no caveats. The old primary ran a request, and failed an assertion (seed 22 of `OldMapIsNoticed`). A blank record now leaves the wait in place.

One extra commit at creation shifted the model's random numbers, and two tests of the judge of health then failed: a sound member was sidelined amid stalls all over the network, and lossy ones took over 20 s to be found.
The first noters now ride along with the first plan, and both pass. So those two hold for their seed, and not for every seed.

## What still waits, or isn't covered

**Three members.** B is down, and A and C serve reads from an epoch of two. That shows a write which was in flight, and never acknowledged.

1. The power fails as B goes down, and C is dead.
2. A and C serve those reads first. Then the power fails, C is dead, and A is rolled back.

A and B have the same bytes in both, and going on in the second undoes a value that was read. Only a third member's note tells them apart, so a cluster of
three members waits for a person. So does any in three zones, if most of one zone is unheard.

**New members, with most of the old ones down and only two zones left.** They join no epoch until more return, or a person runs `ebb forget` or `ebb recover`. That takes
two zones lost of four, or one and a half of three. Otherwise these two histories leave the same bytes on zones a, c and d, and the restart would have to wait in the first:

1. The power fails, and zone b stays dead.
2. Zones c and d go down, and newcomers take writes with a and b. Then the power fails, b stays dead, a is rolled back, and the newcomers are late.

**Two zones wiped or silent.** The third may be the snapshot.

## Figures

In the simulator, 5 of 80 seeds lose a write if the disks aren't asked. None of 80 needed the rule on proposals, so the director's model stages that. With both,
about one run in seven waits for `ebb recover`, and only beside a rolled-back disk. One of 300, seed 290, failed a check: the old map named a member that had
since been destroyed. The disks then refute that map before any epoch opens, so the check now begins with the first proposal.

Fifteen members, on a machine with a load of about 100 on 32 cores. Each is one run.

| After the power returns | Before | Every shard takes writes after |
|---|---|---|
| Five coordinators | A person | 17 s |
| Three, one of them dead | A person | 26 s |
| Three controllers, one of them dead | A person | 13 s until they lead |

Of those, 15 s is the time until a member is lost, which grows to 5 minutes with its data, and 10 s is the wait for the third log. A shrink from 15 to 9 under
checked load ended 51 s after the cut, with `replaceAfter` at 30 s (`shrink_through_a_fatal_power_cut.py`). From 90 to 54, with 180 MiB and two writers, every shard took writes after 28 s, and
it ended after 54 s. Writes, restarts and drains do no more work than before.
After a new lineage, every proof covers all shards, as after `ebb recover`.

A lineage also begins an era, so at first every copy from before it was set aside when it was dropped. With the machine back after 27 s, two members of nine kept such
copies until a person removed them. The map now notes which eras the new one only continues.
