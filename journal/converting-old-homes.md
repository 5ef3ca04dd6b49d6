# Old homes open through one conversion

## The problem

Release 0.5.0 ran beside 0.4.0 until a person finalized, so 13 crates asked in 48 places whether format 2 was committed.
Nine known losses and wrong answers existed only in that state, and `status` said `SAFE` meanwhile. The worst was that
unsigned records had to count, so two hosts could forge any request.

Declaring formats `2..=3` was tried first, with a build that differed in nothing else. It treated a home of 0.4.0 as if it
were in format 2, and these things were seen:

- With an old store it dropped a saved `deletionProtection`, and let the cluster be destroyed. With a lost store it adopted nothing.
- On a rolled-back home, `ebb up` started 0.4.0.
- Hosts of 0.4.0 counted as ready, and their operator ran on.
- `recovery` stayed without a checksum.

So unsigned records have to be read once. The question was where, and on whose word.

## Options

Only the last was built. The others were reasoned about.

| Option | Why not |
|---|---|
| Keep 0.5.0's rule, that two hosts' unsigned records count | That rule is the forgery. |
| Convert offline, by reading the keepers' files | Keepers are on other machines. A person would carry files about, or each host would need the root key to sign its own, and could then sign anything. |
| Adopt as usual, and list the differences afterwards | The operator would act on a forged request before anybody had read the list. |
| Rehearse the adoption in a transaction, and list what changed | A rehearsal undoes objects, but not what the core keeps in memory, such as who has joined. |
| **Hold every join, list, confirm, and then finalize** | Chosen. |

## The design

`ebb up --convert` drops the home's note of an earlier upgrade, and then leaves a note of its own. A leader that finds it
keeps each join in memory and turns the host away. It takes no term and no command, and hides the stored upgrade, which
would send every machine to an earlier program.

Once most keepers have come, and no new host for 5 s, it compares their unsigned records with the store. A sound store is
never behind, so the usual conversion asks nothing: the 9 packed homes all open so. Otherwise each newer record is listed with
its hosts. The code that confirms the list is a keyed hash of its records, so a host that changes its story voids it.

One transaction then adopts those records, and stores an upgrade from this release to itself in the stage `Finalizing`.
That reuses what a finalize has: it waits until the keepers have saved, carries the program to late hosts, raises the
format, and rewrites `recovery`. The conversion so has no stored state of its own, and is resumed by doing it again.

Some details that matter:

- **A losing record can still count.** Adoption takes a cluster's lineage and recoveries even from a stale record. So one
  that would add such a fact is listed too.
- **A destruction comes in three forms:** a grave, a successor's list of predecessors, and a host's note of deleted
  folders. None counts. The note used to bury a cluster whose record was from before terms, on one host's word and at any
  restart. That rule is gone.
- **After the transaction, keepers still hold unsigned records** until they have saved. They would count as unread, and one
  absent keeper would then stop the conversion. So during a conversion, a keeper with nothing newer than the store counts as read.
- **Unsigned records are ignored once any host shows a finalized upgrade.** `Finalizing` isn't enough, since a host that is no
  keeper may have that record before any keeper has saved.
- **A store that isn't converting waits** if most keepers have newer unsigned records. Otherwise it would overwrite them.
- **A failed restore** has a step that no backup has, so no stored format changed.

## Hosts of 0.4.0

Refusing them would be safe, but they are promised a program. Their requests name no version, so the server knows them. It
answers a join without telling the store, and shows a watch only the upgrade, and the host's own name in another place.
That release then stops its pods and leaves its records alone.

The first run on several machines showed a wrong guess. The old agent changed its program, but the old gateway tried
twice a second to pass its ports to a successor that couldn't read format 1, and the conversion waited for it for good.
A successor now kills a predecessor whose format is too old. It first exited too, for an agent to start another, but
[a control machine has none](trying-0.6.0-on-old-data.md#what-was-found). So it now starts afresh.

That was only half of it, and the script passed by luck. An old gateway that had watched before the upgrade was recorded
asked whether its unlisted clusters were destroyed, was refused, and never watched again. That question is now answered.

## What it costs

- Every installation from before a finalized 0.5.0 takes a full stop. The orchestrator's part took about 7 s with three
  controllers and one absent host, of which 5 s are the wait for more hosts.
- A converted home keeps its program in `releases/`, as after an upgrade, so each machine needs room for it.
- A person who gives the flag to an old backup, after a reboot, gets that backup's data. No file can tell. The refusal says so.
- Releases before 0.4.0 had no keepers. With a lost store, nothing says which hosts there are, so the list names those that were read.
- A restore whose end the keepers never saved fails if the store is lost too. `ebb export --from` still reads its volumes.
- The simulator doesn't run a conversion. The core's tests drive it by hand.

## Tests

`crates/cli/tests/upgrade` opens the packed homes with a sound, a lost and an old store, and kills a conversion at each
step. The orchestrator's `conversion` tests have the rules. The scripts `conversion_of_several_machines` and
`upgrade_of_several_machines` use real earlier releases, each machine in a network namespace.
