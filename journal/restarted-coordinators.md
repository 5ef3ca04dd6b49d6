# Restarted coordinators

## Problem

Raft assumes that a node remembers its votes and entries. A volume put back from a backup, or a machine
started from an old image, breaks that silently. With the rule switched off, the test
`without_the_restart_rule_an_old_disk_loses_a_write` shows the result: a write reaches three of five, one
of them returns on an older disk, and it elects one of the two that never saw the write.

## Options

| Option | Why not alone |
| --- | --- |
| Trust the disk | Loses the write above. |
| Make every restarted coordinator a new node | Needs a working quorum, and there is none after every pod is deleted. |
| Wait for a leader to commit an entry without it | The same. |
| Always compare notes | Needs 4 of 5, so a mass restart with two zones down would stop the cluster. |
| A mark in the host's memory | Gone after a reboot. |

Ebb uses the last three, cheapest first, and a new node only for an empty disk.

## Why two terms up

The first idea was to move the others to the highest term seen plus one. But a forgotten vote can be
for a candidate that no reply mentions, in any term: with lost messages, a lone candidate can climb
through terms while pre-votes leave no trace on those who grant them. The restarted node could then vote
twice in one term.

So a node that backs a candidate first moves to the term before the candidate's. Every candidacy then
has a majority at most one term behind it, the replies meet that majority, and two terms up is past
any forgotten vote. It costs nothing in an ordinary election, where all are in that term already. This
rests on the argument; no seed has needed it.

## The floor can fall

A node refuses its vote to logs behind the best that it saw. If that best log ends in an entry that was
never committed, and its holder then dies, the other four would refuse each other for ever. So a node
keeps asking, and uses the lowest floor that any sufficient set of replies supports.

## Leavers become learners first

Raft applies a membership change when it learns that the change is committed. If only the leader knew
that the joint change had ended, and it died as the old volumes were destroyed, the new voters would
wait for an old majority for ever. Removing the old voters by a later entry closes that gap.

## Bugs

Seeds are those of the version at the time.

- **An old set came back to life** (quorum simulation, seed 86 of 1,500). The voters had been three,
  and had moved on. One of the three had slept through its removal, one had come back on an old disk,
  and the third was later wiped. All answered, nobody showed a newer membership, and two of them elected
  a leader that missed acknowledged writes. We had assumed that a removed coordinator is harmless, but
  nothing ever repairs it, so faults add up over any length of time. Now a node without a leader asks
  for a newer checkpoint and takes it.
- **The seed led a second quorum** (`ebb-sim`, seeds 596, 1058 and 1260; 9 in 2,000). Its old disk dated
  from when it was the sole voter, so "enough others" was nobody. The quorum's own simulation had missed
  it, because it took its first backup later. A sole voter in doubt now needs an answer from every member.
- **It led a second quorum again** (`ebb-sim`, seed 2014095, after some 500,000 others had not shown it). "Every member" came from the host's list.
  The orchestrator's store was lost while both other voters' hosts were off, so its rebuilt list left out exactly those who could object. Agents
  add the members that they knew before, but only while the cluster counts as adopted, and the list shrank just after a person's request. We first made the list only
  grow during a doubt, and added the members in the coordinator's own map. That passed the seed, but would still fool a log from before the first admission, in a process
  that only ever saw the short list. So a list now counts only if it names coordinators, which a rebuilt store does once it has heard from a real quorum or
  has the whole roster. The price: losing both the store and a sole voter's power takes `ebb recover`.
- **A stale reply blocked recovery** (quorum simulation, seed 11). We kept each member's reply with the
  highest term. A member that answered and was then wiped never matched it again. The latest reply now counts.
- **A kill in mid-compaction looked like an old disk** (found by reading). The new file no longer held
  the record that the mark named. Each record now carries the checksum of the one before.

## Rules that were written twice

The check of the host's list, the refusals of a bootstrap and of a forced restart, and the end of a coordinator's thread were in its
process, and again in the simulator. With the shipped check of the list switched off, every test passed. The one regression test was a
bare seed, which failed only with both of its fixes reverted. These rules are now in the core, and each has a scheme.

| Guard switched off | Seeds of its scheme that break a promise, of 40 |
| --- | --- |
| `SettledDirectory` | 13 |
| `EveryKnownMember` | 34 |
| `NoBootstrapBesideLeader` | 37 |
| `NoForceBesideLeader` | 37 |
| `DamagedMajorityWaits` | 38 |
| `RewriteCoordinatorLog` | 33 |

With the guards on, none of 150 did for any scheme. The scheme for `EveryKnownMember` hands a host a list that no agent would publish
today, so it runs only in that guard's tests and not among the random faults.

## What is left

- The rule covers one undetected old disk, [beside any number of lost logs](sole-witness.md#one-old-coordinator-beside-lost-logs).
- A forced restart of the quorum takes the best log that can be reached, and may lose changes.
