# Keeping replica sets together

## The problem

A shrink from 90 members to 54 turned 60 replica sets into about 120 with a few GB, and into 590 to 650 at 18 TB in `ebb-drain-sim`. Each set is one more way for three dead
disks to lose data. And 78% of the shards had a replica on a leaver, so the proof read 1.96 bytes for each one moved. Over half of the copies changed their zone.

## Which steps scattered them

| Step | What it did |
|---|---|
| Filling vacancies | It cut each old set into runs of 1 GiB, and into six at most, to give a receiver more sources. That is why size mattered. It never looked at the sets that existed |
| Relieving late receivers | It gave single replicas to whichever member was quickest. With the first step mended and this one still free to open sets for any receiver that was far behind, uneven machines ended with 201 sets |
| Levelling | It traded single shards between any two members, after a growth or a repair |

## Where shards go

| Option | Why not, or why |
|---|---|
| Cells as a table in the map | It needs a new format, and does nothing for a cluster that exists. It can also disagree with the data |
| Cells by each member's rank in its zone | One replacement shifts every rank after it |
| A chain of sets with no cells | Every cut is cheap, but none is free |
| Cells of three | They have two peers, so one crash gives two members half as much work again |
| **Cells of six, formed when members are empty, and read back from the shards** | Chosen. Six members in four sets is the least that gives each member four peers, as before |

Placement keeps a catalog of the sets in use. A shard goes to one of those if it can, and the shards of an old set open one new set at most (`pour`). Planned shards then
move between sets while that lowers the sum of the squared excesses. A set is opened for a member only if it is still uneven (`settle`). This is column generation, done greedily.
If over 15% of the bytes would change zones, a second plan spends the spare sets on that, and is kept if it halves them.

The planner alone, from 90 members in 60 sets with 2,048 equal shards (`placement::tests::sets`). Every row moves only what the leavers held.

| To | The most junior leave: sets; read for each moved; to other zones | Any leave |
|---|---|---|
| 45 | 33; 1.07; 5% | 58; 1.8; 2% |
| 54 | 36; 1.00; 5% | 55 to 60; 1.8 to 2.1; 6 to 18% |
| 60 | 40; 1.00; 1% | 60; 2.1; 10% |
| 72 | 48; 1.00; 12% | **81**; 2.4; 31% |
| 77 | 58; 1.15; 21% | **81**; 2.5; 19% |
| 84 | 56; 1.00; 17% | **81**; 2.8; 54% |
| 85 | **62**; 1.20; 18% | **78**; 2.7; 42% |
| 89 | **68**; 3.0; 79% | **68**; 3.0; 69% |

Zones of 30, 20, 20, 10 and 10, of 40, 20, 10, 10 and 10, and three of 30 also read 1.00 on their way to 54. Zones of 23, 19, 17, 11 and 7 read 1.06 on their way to 50.

**The bold figures miss the aim.** One leaver's data must go to ten members if none is to pass 110%, and each of those is a new set. The only way round is to move replicas that could
stay, at up to three times the bytes. We kept to the least bytes. Three zones of nearly equal size, such as 11, 10 and 10, make poor cells, since each set needs all three (1.77).

## Who leaves

Admission now fetches each shard's members, and the operator follows its claims. Zones, failures and named hosts fix some leavers. The rest minimise the replicas that stay in sets which lose one.
The search starts from the most junior members and from 16 choices that are grown greedily, and improves each by a short tabu search. It goes by the real sets, so it needs no cells.
A fleet runs the same search over hosts, with all clusters' sets together.

Clients, fullness and seniority are smaller terms of the same cost. A strict order would let a few percent of noise in shard sizes overrule all of them.
Single swaps couldn't exchange one cell for another, so a cell with one client's host was still chosen at times. The greedy start now looks two sets ahead.

## Clusters that exist

An upgrade moves nothing, and so makes no cells. Their sets form one sparse graph, though, and the search finds a good cut in it. A cluster of 90 that 0.5.0 had placed shrank to 54 with 1.17 replicas read for each
one moved, and went from 60 sets to 47 (`old_cluster_shrinks_along_its_sets`).
Members that join later form cells of their own, and leave whole. A cluster that an earlier shrink has already scattered keeps its sets, since nothing regroups data at rest.

## What it gains and costs

`ebb-drain-sim --writes 100`, 7.2 TB, one run each, before the pace by bytes and the comparisons during the drain. *Fast* is `--speed 1100 --pair 600 --spread 0.1`, and *uneven* the default.

| Machines and leavers | Before: drain, s; with the proof; sets | After |
|---|---|---|
| Fast, the most junior | 151; 349; 652 | 156; **230**; 60 |
| Fast, `--named` | 152; 355; 589 | 201; 365; 60 |
| Uneven, the most junior | 892; not run; 634 | 882; not run; 60 |
| Uneven, `--named` | 891; not run; 633 | **1,388**; not run; 81 |
| A zone's repair, at 50 GB a member | 245; 800 sets | 240; 789 sets |
| One receiver at 40 MB/s, at 9 GB a member | 50; 456 sets | 53; 60 sets |

On real processes, 90 to 54 took 60 sets to 36, and 15 to 10 sent 5% of its bytes across zones. On the rig (`links --members 20 --large-shards 0 --data 300MB --shards 128 --retire 0`,
one run of a debug build), 15 sets became 8.

In the simulator the plan has 36 sets. The other 24 are spent on late receivers, inside their cells where that helps.

- **Named hosts on uneven machines drain more slowly.** A receiver has one or two sources, and no set is left to relieve it. With no limit on sets for receivers that are far behind, the two
  uneven rows took 817 s with 201 sets, and 1,030 s with 299. We chose the sets, since a drain ends and they stay. `experiments/drain/sets-for-late-receivers.patch` has the other choice.
- **A repair is as quick, and scatters as much.** One dead member makes 126 sets, and its replacement brings them back to 60. A zone makes 968, and about 110 once it is back. For that the
  replacement is now filled after the repair, and not beside it. With no replacement the sets stay.
- **A cancel copies more.** A shard's three copies run apart, so at 30% of the bytes most shards are between two cells. Left there, they would make 73 sets of 20. Each now goes on or back, which leaves 21 to 26.
  The leavers then fall further below their quotas, and are filled again: cancels at 5, 30, 50 and 80% copied 7, 70, 119 and 176% in all. Starting a shard's copies together gained little, and slowed a growth from slow sources.
- **Members of one age share their sets.** The newest machine of each zone is mostly in one cell. A fault in one batch of hardware is therefore likelier to take all three copies than before.
- **Hot shards are shared within a cell.** With Zipf's law and no key over a member's share, the busiest of 15 members answers 1.23 times the mean. Moving hot shards between sets would mend that, and isn't built.
- **A growth by under six joins cells.** One more member adds 16 sets.

## Wrong guesses

- Repairs were first kept in their zone like other copies. A dead leaver's shards then all went to the two survivors of its zone, and were short of a copy until the drain's end.
- Two sets can load a small cluster evenly by themselves, and ties then left the others empty. The emptier set now wins a tie.
- A primary moved back once on the new layout. Halving the margin after a first move didn't cure it. A round now begins only at twice the margin at which it ends.
- A member that is one shard over its quota is 105% of it with 512 shards, and sets were opened for that: 73 in place of 60.

## Primaries beside a gateway

A gateway's request is counted as 0.3 of a led one, against the members of its host. Only this cluster's clients count, or each of 40 clusters would make room for all of them. The factor is an
estimate from profiles, and the gain has not been measured.

## Small disks

Fullness first counted for two steps of 5% at most. With disks of 300 and 900 MiB, a shrink by half then kept a small one, which ended 63% full against 17%. The sets were mixed, so losing the large members cut fewer. `the_small_disks_are_left_and_their_folders_go_from_their_own_mounts` caught that. Neither a cap of five steps nor none was enough. Each step past the second now counts three times, so disks within 10% of each other are chosen as before.

That test also asked that a large disk hold over three times what a small one does. The new limit on ample room makes their shares 24 and 8 shards, so it passed by chance, and now asks for twice. `with_too_few_disks_ebb_waits_until_a_person_accepts_the_loss` wiped the first shard's replicas, which had become three of the five coordinators. It now takes a shard that has another member.
