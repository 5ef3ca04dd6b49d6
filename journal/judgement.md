# One judgement of a cluster

## The problem

With every write getting `OOM`, `status NAME` showed a warning, while the fleet table, `wait`, the web page and `ebb_shards_writable` all
said that the cluster was well. The command line, the page's script and the kubectl layer each worked out a verdict from raw figures, and
kubectl's went by the store alone, so `Settled` was true after a rollback. The simulator checked one claim, `converged`, and only at the end of
a run.

## What we chose

The planner makes one list of waits, each with a harm (delay, writes or data), and derives a state and a safety from it. Views only choose
words and colours. A new kind of trouble is one more wait.

| Question | Options | Choice |
|---|---|---|
| Is a full cluster `converged`? | Keep it so, with a warning; or not | Not. `wait` is what scripts trust, and it exited 0 on a cluster that took no write |
| Where do kubectl's conditions come from? | Have the operator store them; or judge on each request | On each request, and twice a second in a watch. Stored ones go stale just when the operator is cut off too, and each flap would be a write |
| When is the database "down"? | After 0.9 s of silence, as before; or only on evidence | On evidence: a majority of the voters is stopped according to its agents, refuses connections, or says that it has no leader. On 90 machines a saturated control machine had said "down" while members served most of the load. Silence is `unreachable` |
| How many zones can be lost? | The copies less one; or also the coordinators' majority | Both. With 3 coordinators the answer is 1, not 2 |

## Checking it against the truth

This was the first check, which [an exact one](status.md#the-check) has replaced. It compared six claims with the real processes and disks twice a second, and failed a run in which one stayed untrue for 8 s. An
exact comparison is impossible, since news takes time. Bounding each observation's age was the alternative, but that would not catch a fresh
observation that is simply wrong, which is what all the real faults were.

In 36,000 seeds it failed 11.

| Cause | Whose fault | Fix |
|---|---|---|
| With syncs of seconds, an epoch change held a shard's writes while it counted as writable and safe | The product's | A shard whose change has lasted 1 s doesn't count |
| A primary that had timed out on a hung disk was taken for a copy that doesn't connect, so `ebb recover` was suggested | The product's | It is reported as hung |
| One member after another was paused, each unnoticed for only a moment | The check's | The clock starts again when a process stops or starts |
| The next primary of an escorted epoch was serving | The check's | It counts |

The 11 were not replayed after the fixes, since other changes had reshuffled the seeds. With the limit lowered to 5 s to make such runs
common, 2,500 seeds failed 6 before the first fix and 2 after it. In one of those two a primary's orders were delayed while its heartbeats
arrived, and a later sweep found two more of those. The coordinators can't see that. A real member drops a session that has been silent for 6 s,
but the simulator's pulses pass the held orders. We kept that harsher fault, and the check now excuses such a primary. We didn't trace the other run.

Another sweep found `ebb recover` suggested after a lost store, for members whose hosts were off and so had no volumes in the new one. They now count as awaited.

Tests on a busy machine found one more. For 5 s after a late answer, `status` showed old figures in place of silence, and called them safe
with three of five zones killed. Old figures now give way to evidence that the quorum is gone, and their safety is `unknown`.

## The token and the CA

`ebb up` made a new token whenever the certificate was missing, since the CA's key had been thrown away. Refusing to start would have kept the
token but left every agent shut out. Keeping the CA's key in a file would have been one more file to lose. Deriving the key from the token
makes the file that every agent already has sufficient. Whoever holds the token can now also pose as the orchestrator, but the token
already gave full control.

## Sizes without a unit

We first refused any bare size or rate under a million. That broke scripts which work out a drain rate as bytes over seconds, such as 552962.
A rate now needs its unit only under 1,024.
