# Only a person gives up a replica

## The problem

Seven scripts lost acknowledged writes in the same way. Two rebooted replicas went on without the third, because no evidence said that they were old. Each found another gap in that evidence: a
timer, an election, a cut, the last second. This replaces the rules for shards in [one dead machine](one-dead-machine.md) and [old disks](old-disks-after-a-restart.md).

## The rule

With no mark left, every replica must be a witness or be given up by a person.

| Option | Verdict |
|---|---|
| Close each gap in the notes that the record lags | The last second stays open whatever is noted. |
| Wait, and keep those notes to overrule `ebb forget` | One member that outlives a power cut by 3 s then forces `ebb recover` on sound disks. |
| **Always wait, and delete the notes** | Chosen, and the only one built. |

It costs availability. A machine that dies in a power cut stops its shards until `ebb forget`, and a disk that returns empty or damaged stops them until `ebb recover`.

## Evidence

Known commits still matter, where all three disks are old or the sound one is given up. The coordinators record none while they are down, and their record can go back with the same disks. So each
member tells the next four its commits once a second, and they sync them. Telling different members each time would reach more, but connect every pair of 1,000.

A leader records what the members know before rebooted replicas go on. At first that took a command of its own in every term, and one more message to each member after a restart. Three tests of the
model failed, two of them on [shifted random numbers](one-dead-machine.md#lost-changes-of-membership). It now rides with the first proposals.

A primary that is found to be a copy was first counted as no witness, which stopped a shard whose three machines had all returned. It now counts as one that has only the epoch's first entry.

## What is left

Three snapshots that lack only the last 2 s or so leave the same bytes as a power cut a moment earlier, which must need no person. So do three whose neighbours were cut off, went back too, or stay away.
If other members stay up, [the gap is much shorter](bugs/three-snapshots-of-the-last-moment.md).
