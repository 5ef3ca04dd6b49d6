# Failure detection

## The problem

Replication is write-all, so one dead replica stops a shard's writes until its epoch changes. The aim is a
stall of at most 0.5 s after a crash and 2 s after a silent freeze, with no false alarm under full load.
A wrong judgement never costs a right answer, only an epoch change or two, but a wrong judgement about
hundreds of members at once can cost a copy of everything.

## Options

| Option | For | Against |
| --- | --- | --- |
| One heartbeat timeout | Simple | Under 0.5 s it fires on a busy machine; over that, it misses the aim for crashes |
| A timeout that adapts to each member's history | Tunes itself | The history dies with the leader, and the start of a drain is unlike all of it |
| Gossip | No member hears from everyone | Slower, and only the leader can act anyway |
| **A closed connection at once, silence after 1.2 s, and primaries' reports** | Each kind of failure has its own quickest sign | Three rules instead of one |

These were weighed on paper. A killed process's sockets close at once, so the timeout only has to cover
freezes and power cuts, and can be nearly five heartbeats long. Primaries see what the leader can't: a hung
disk, or a cut between two members.

## Measured

`ebb measure failover`: 90 members under 150,000 writes/s and 30,000 reads/s, on 32 cores, one run.

| Longest write stall | Crash | Freeze |
| --- | --- | --- |
| A member | 0.12 s | 1.10 s |
| A zone | 0.13 s | 1.69 s |
| The coordinators' leader | 0.49 s | 0.99 s |

The leader's crash is the close one. It includes the new leader's wait for the missing member, described below.
A frozen member is found by its primaries, after 1 s, before the leader's own timeout ends.

## A new leader knows nothing

It can't tell a dead member from one that hasn't found it yet. A fixed wait is wrong both ways: when only
the old leader died, everyone else is back within milliseconds, and when every pod was deleted, they come
over seconds. So the wait follows the registrations. One with a known boot id extends it by 0.2 s, and one
with a new boot id by 1 s. Meanwhile, each shard whose own three members are in goes ahead.

After `ebb delete pods --all` on real clusters of 90, 300 and 1,000 members, every shard had taken exactly one
epoch change, and no byte was copied.

## Which of two boots is the live one

Boot ids are random, so a late registration can't be told from a new one. The first idea was to remember a
member's past boots and refuse them. That fails when a boot that never registered arrives late: it displaces
the live one, which is then a past boot, and refused for ever. Instead the newcomer waits. If the present
session closes or falls quiet, the newcomer wins, and if it is heard half a second later, the newcomer is
closed. Only one process can hold a volume, so one of the two must fall silent.

## Bugs found

| Found by | What happened | Cause |
| --- | --- | --- |
| The model | A member cut off from its peers, but not from the leader, left its shards at two full copies for good | It was up, so it was never given up on, and it had its files, so its catch-up wasn't watched for progress |
| Reading | After `ebb recover`, a later ordinary failover could have gone without witnesses | A forced epoch that named the same processes was never proposed, and the order to force one stayed |

The random test at first asked for a proof in the same instant that it healed all faults. Seed 36 failed,
because a stall report was still on its way and rightly brought a leaver back as a stand-in. The test now
lets those reports arrive.
