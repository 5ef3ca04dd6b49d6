# Proof and ticket

## The problem

A volume may go only when its data is fully replicated elsewhere. The usual check is a status read followed by a delete.
That fails in two ways. The status may be a belief that is already out of date, such as a map that lists a replica whose
disk has just been emptied. And the operator can be paused between the read and the delete for any length of time, so no
check of its own clock helps: the pause can come after that check too.

## Options

These were weighed by reasoning. Only the last was built.

| Option | Why not |
| --- | --- |
| Read the status just before deleting | Narrows the window and leaves both faults |
| A timestamp in the proof, checked by the orchestrator | A right answer would depend on two machines' clocks agreeing |
| The orchestrator runs the proof itself, inside the delete | Its one writer thread would wait on a round of syncs in the database, and it would have to know about shards |
| A ticket from the orchestrator, taken before the proof and spent on the delete | Chosen |

## The decision

The proof is a write: each shard that the leaver ever held has a fresh nonce synced by 3 full replicas in 3 zones. That
answers the first fault. The ticket answers the second. Its age is measured at the place where the delete lands, on one
monotonic clock, from before the proof began. So a ticket under 3 s old means a proof under 3 s old.

A deletion is refused unless all of these hold. The tests are in `crates/orchestrator/tests/core/ledger.rs`.

| Check | Stops |
| --- | --- |
| The ticket is of the current lease | An operator that has been replaced |
| It is under 3 s old (`EBB_TICKET_LIFETIME`, read when the orchestrator starts) | An operator that was paused |
| It names the volume's uid | A ticket taken for something else |
| It is in memory, and unspent | A restart, across which neither the clock nor failures were watched |
| No replica in the proof has since exited, lost its pod or had its host go silent | A zone that drops between proof and delete, as far as the orchestrator can see |
| The coordinators, asked once more by the orchestrator, have seen every such replica up since the ticket | A zone that died together with its agents |
| The ledger has the member as `verified`, with a different nonce | Deleting on the proof that only retired it |
| The proof covers the member, and its replicas are no leavers and span 3 zones by the orchestrator's own records | A bug in the coordinators |
| The cluster is not paused | A pause that arrived while the proof ran |

One private function removes a volume, and it takes a `Warrant`. Only those checks, or a person repeating a cluster's
name, can make one. It leaves a tombstone, and an agent removes a folder for nothing else.

The first version watched only its own agents, and we thought that enough. A fault test stopped the operator between proof and
delete and killed a zone, agents included. Three volumes went on a ticket 273 ms old, while `ebb status` already showed every
shard at 2 copies: a dead agent reports nothing, and counts as silent only after 5 s, longer than a ticket lives. Hence the
orchestrator's own look at the coordinators. If they do not answer, the delete is refused.

## What it does not do

- A zone that freezes after the proof, and less than a heartbeat timeout before the delete, is noticed by nobody, and the
  volume goes. No data is lost: 3 durable copies existed after the member was retired.
- The orchestrator trusts the operator to take the ticket first. The first draft had the ticket supply the proof's nonce,
  which would prove the order. The coordinators choose the nonce, so the draft gave way to the weaker rule that it must
  differ from the one recorded with `verified`.
- On a disk so slow that a proof takes over 3 s, removal waits until the lifetime is raised.

In a shrink on a heavily loaded 32-core machine, tickets were 153 to 310 ms old when spent.

A leaver isn't proved while hosts in maintenance would leave too few zones to write in without it, since a verified member can't stand in again.
