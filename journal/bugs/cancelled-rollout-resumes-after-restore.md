# A cancelled rollout went on after an old store and a crash

**Found by** an independent test of upgrade and recovery, by a model.

**How it showed.** The store went back to before a cancel, and the orchestrator crashed a second after its start. The
rollout then shrank a cluster.

**Cause.** Labels were merged at once, but the halt came seconds later, from a flag in memory. To the next process the
labels were no news.

**Fix.** The transaction that first adopts anything also halts every open rollout. A controller that takes over while a
cluster is being adopted waits for the hosts too.

**Cost.** A rollout that began after the restart also halts if a late host shows that the store was old.

**Later.** Rollouts joined [the record of requests](../record-of-requests.md), so an old store gets the cancel itself, and nothing halts.

**Test.** `a_waiting_change_gives_way_to_a_later_request_and_stays_cancelled_after_an_old_store`, which now restarts twice.
