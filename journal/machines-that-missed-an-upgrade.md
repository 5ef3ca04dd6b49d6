# Machines that missed an upgrade

## The problem

A machine learns of an upgrade from the same messages as of everything else. So an old program had to parse new data before it could learn that it was old. An old host
[failed to](bugs/host-that-missed-the-upgrade-never-catches-up.md), and an old orchestrator [failed or dropped fields](bugs/control-machine-from-before-the-upgrade.md). Only 0.4.0 was kept apart, by its lack of a version.

## The rule

A program that is too old hears only of the upgrade. The newer side enforces that, since the older can't be changed.

| The old one | Who tells, and how | Too old means |
|---|---|---|
| A host, or a control machine's endpoint | The orchestrator, by a header with the caller's newest format | It can't write the committed format |
| The orchestrator | Each agent, by the leader's version, before each join | Its release is before all that the upgrade's record may still run |

Releases up to 0.6.0 send no such header, so a table of three has their formats. It never grows.

The two tests differ on purpose. A host of 0.6.0 that saves a record of 0.6.1 keeps the signed text whole, so it loses nothing, and may serve while it fetches. An orchestrator signs each record anew. So 0.6.0 drops the
fields in `formats/added-fields.txt` for good, although it writes the same format. That is the price of a rollback, but nobody has agreed to it after a finalize. We expected those fields to be harmless, and one wasn't:
`control_machine_of_0_6_0_forgets_an_ended_user` brought a removed user back.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Keep out versions below 0.6 | The bug returns with 0.7. |
| Let the new orchestrator prefer a keeper's record of an equal serial | The old one has by then given its copy to the keepers. |
| Have agents refuse a record with the same serial and another text | The old one also acts on what it has parsed, and destroyed a held volume within a second. |
| Make a join that an old orchestrator can't parse | It would be one call and not two, but each release would need its own trap. |
| Wait until the orchestrator runs the very program that the record names | A controller that has fallen back would get no host, and so could never roll back. |
| Go by the release for hosts too | A host of 0.6.0 with no room for the program would stop its sound members. |
| **Formats for hosts, and the record for the orchestrator** | Chosen. |

## What went wrong on the way

- A new host of 0.5.0 still never caught up. Its first certificate is good only for joining, and the store no longer saw its join. It may now also watch the upgrade and fetch a program. Letting it in on the
  faked join would have skipped the check of who has its name.
- `ebb up` on such a host waited for a minute, since it keeps its program when its agent changes. It is now shown the hosts and the operator's pod. An existing test caught that.
- The endpoint of a control machine that was away had the hosts' bug (`controller_that_missed_the_upgrade_keeps_its_old_endpoint`).

## What it costs

One more call for each join, in an installation that has had an upgrade. A host of 0.5.0 stops its pods while it fetches the program, though by then no other member takes their links.

## What is left

These follow from the code, and weren't provoked.

- An old controller that returns to its group could be elected in the seconds before it has changed its program. Refusing it a vote would leave it and one other with no leader to learn from.
- An old orchestrator could take over between an agent's question and its join.
- An old `ebb up` on a control machine exits 1 if it can't parse a spec, although its processes catch up.
