# A first coordinator's oldest log led alone

**Found by** a model, reading the trace of the simulator's seed 920013753. That seed showed [another bug](old-store-erases-the-voters-names.md), but directed tests showed this one too.

**How it showed.** The seed is back on its very first log, which names no other member. Its host lists only two more, which hold nothing. It led beside the working quorum, and two logs had different entries at one index.
It also led if every other voter's log and all the data were gone, and started the cluster again empty.

**Cause.** The seed decided for itself, from what its log, its host's list and the members' answers said. It reads and hears the same in these two histories:

1. Some hosts die before their members listen. The power fails just after the seed has started the quorum.
2. Those members start, and take the votes and the data. Every other machine goes back to that first moment, and is cut off from them.

## What was tried before

Each of these gave the seed more evidence, and each left a case in which that evidence was old too. All are deleted.

- It heard from every listed member, and then also from every voter that another host's list named.
- It stopped if a member knew of a shard, or a named voter had lost its log.
- Agents [kept the voters' names](old-store-erases-the-voters-names.md) when the store went back.
- It [did without one zone](power-cut-during-creation.md), if the rest were untouched.

Waiting for as many members as the cluster was created with was rejected. One dead host and a power cut would have needed a person.

## The fix

The seed needn't tell the histories apart, since the keepers can. **A sole voter with no mark never leads by itself**, and that goes for controllers too.

A new cluster's record says `unseated`. Once the voters span their zones, the operator makes that `seated`, and creates the shards only when the keepers have saved it. The field goes once there are shards.
While it is `unseated`, a leaderless cluster with a voter that is lost or can't vote is founded again: the keepers save a seed and a lineage, and that seed starts from an empty map.
That the members hold no shards is a second check. The keepers' answer is what safety rests on.

| Question | Choice | Why |
|---|---|---|
| Is `seated` a fact that any copy of the record can add? | No. The latest record wins whole | An unsaved `seated` could turn up after a new founding was ordered. The operator would give the old group shards, and the late call would depose it |
| Is the new lineage saved before the call? | Yes | Otherwise a paused operator's call could outrank a group that was seated meanwhile |
| Which lineage? | 1, 2, and so on | A recovery's numbers raise the map's floor of epochs, and every new shard would count as unrecovered. Any recovery also outranks these |
| Could the operator just tell the seed to go on? | No | Two groups would share lineage 0, and nothing would end the other one |
| Where does the new map's version start? | At 2^20 for each founding | Members have noted the old map's versions, and a lower one would look like lost commits |

## Upgrades

The plan was to wait for format 3. But the old rule is gone, so a power cut in a creation would then have stalled it until the finalize. So it works in format 2 as well:

- The field is JSON that 0.5.0 drops, and a cluster without it counts as seated. An operator of 0.5.0 drops it with its first write.
- Before the finalize, the call is made only if no member runs an earlier release. A seed of 0.5.0 goes by its own rule.
- This release answers every sole voter of 0.5.0 that the group may have grown, since it no longer gathers the evidence that such a voter trusts.
- After a rollback, 0.5.0 takes lineage 1 as it is. It drops messages of epochs below the lineage, so after several foundings a shard may need further changes of epoch.
  On real processes, a live rollback after two and after five foundings kept every write and took new ones.

A creation that 0.5.0 began, that still has one voter, and that meets a reboot under this release needs `ebb recover`. It has no data. Judging it by the store would bring back the old rule.

## What the simulator found

- With the store and the seed's disk from before the bootstrap, the operator bootstrapped the seed a second time, in lineage 0, before it had read the keepers. That bug was there before. A bootstrap now waits for them, and the group grows only once they have saved it.
- A new term first renumbered the record of every unfinished creation. That let an old store beside one old keeper outrank a saved `deletionProtection`, which a test caught. Only `seated` and a due founding are renumbered now.
- The question whether the record is saved first counted as a write, and so made the operator's next one stale for ever.

**Cost.** One save by the keepers. On a busy machine, 15 creations of 15 members took a median of 0.65 s, against 0.49 s for 0.5.0. This was a development build against a release build.
From the seating to convergence the medians were 123 and 96 ms. One of these took 1.2 s, and two of 0.5.0's creations lost a second elsewhere. Neither was traced.

**What is left.** If the store, most keepers and every member in reach go back to before the seating, Ebb finishes the creation. Those are the bytes of a power cut at that moment, as with [an old store beside old coordinators](old-store-beside-old-coordinators.md).

**Tests.** `a_sole_voter_waits_for_the_last_intact_member_though_no_list_names_it` fails without the guard `SoleVoterWaits`. `crates/sim/tests/sim/creation.rs` cuts the power before and after each step of a creation,
and puts the store and a zone back to its first moment, which founds a written cluster again without the guard `FoundingIsSavedFirst`.
The scripts are `power_cut_during_creation` and `creation_in_an_upgrade_survives_power_cuts`.
