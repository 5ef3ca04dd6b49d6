# Where the ledger lives

## The problem

A removal takes minutes and must survive the loss of every pod, the operator's included. Whoever resumes it has to know
who was chosen and how far each has come. Choosing again after a crash could pick other members and drain twice as many.
Forgetting a leaver strands its data: it is not restarted, so it can never drain.

## Options

These were weighed by reasoning. Only the last was built.

| Place | For | Against |
| --- | --- | --- |
| The operator's own disk | Simple | The operator is a pod that may come back on any host, so it can have no state |
| The coordinators | Replicated, and next to the exclusions | Unreadable when every pod is gone, which is when the operator most needs it. A volume's deletion could not share a transaction with its record |
| A field on each volume | One read gives the stage | The record goes with the volume, so there is no audit trail of exactly the thing that matters |
| An append-only list in the orchestrator's store | Readable while the database is down. `destroyed` and the deletion are one transaction | One process and one disk |

## The decision

The ledger is in the orchestrator's store, and grants nothing. Every fact that safety rests on (exclusions, and the
final `retired`) is committed by the coordinators and checked there again. That makes the single disk tolerable: a lost
ledger costs history, not data.

The store refuses what a correct operator would never write, so that an operator's bug stops at this boundary:

- A stage must follow the member's last. None is skipped or repeated, and `verified` cannot be cancelled.
- A batch carries the lease number and the cluster's version. Any request that a person makes about the cluster or its
  hosts moves that version, so a plan made before the request is not stored after it.
- `destroyed` cannot be written on its own.

The ledger is not an array inside the cluster object. A shrink from 1,000 members to 600 writes 2,000 records, and each
write would have rewritten them all and sent them to every agent.

## When the store is lost or old

Each volume has a label on its host's disk with its cluster's id, secret and newest spec. An agent gets no watch from a
restarted orchestrator until it has sent its labels, so it can never read an empty store as "stop everything". The cluster
is then marked `adopted`, which holds changes of size until the operator has found a volume for every member that the
coordinators know. Without that hold, hosts that rejoin late would look like missing members.

Tried on a 30-member cluster already shrunk to 18, with 200 MiB of values and a capped drain:

| Fault | Result |
| --- | --- |
| Store deleted 2 s into a shrink to 15 | The three open removals were rebuilt from the exclusions, and the shrink finished 13 s later |
| Store then put back to its copy from before that shrink | The spec came from the labels. The three volumes that no longer existed went through the ledger again in 4 s |

The simulator found what those two runs missed (seeds 323 and 1269). With a copy of the store from before the first volume,
the operator's first batch arrived ahead of the agents and created the members a second time, so the real folders were
taken for strays and an empty cluster was initialised beside them. We had guarded agents against a stale store, and not the
operator. Now, after a start, the operator may only recreate pods until every ready host has rejoined or gone silent, and
labels say whether the cluster was initialised. A store lost between a cluster's first volume and its
initialisation then left an empty cluster that waited for ever; [status.md](status.md) has the way out.

What a lost store does lose: finished ledger records, events, and pauses, retirements and maintenance windows. It also loses a
spec that was accepted in the instant before any agent had labelled a volume with it.

## Cost

One thread runs the core and commits whatever queued up during the last sync as one redb transaction. Watches see only
what is committed. Agents' reports are the exception to syncing before the reply: an agent repeats them when it rejoins,
so they wait for the next sync, at most half a second later.

`cargo bench -p ebb-orchestrator` times the orchestrator over TLS, with agents that start no processes. One run, on 32 cores
that other work kept at a load average near 100, so these are upper bounds:

| Members, hosts | Create all, until reported | Delete every pod, until confirmed | Recreate, until reported | One synced write, until a watch has it |
| --- | --- | --- | --- | --- |
| 90, 15 | 44 ms | 40 ms | 33 ms | 8 ms |
| 1,000, 15 | 480 ms | 369 ms | 164 ms | 8 ms |
| 40 x 90, 15 | 714 ms | 274 ms | 391 ms | 11 ms |
| 40 x 90, 90 | 1.2 s | 486 ms | 717 ms | 17 ms |

With 1,000 real idle members (development build, load average 150), the orchestrator used about 1% of a core and peaked at
56 MB. `ebb status` took 53 to 83 ms, a dry run of a shrink to 600 took 162 to 310 ms, and `ebb delete pods --all` 0.9 s.
