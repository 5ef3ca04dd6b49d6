# A cancel that few hosts had saved was lost with the store

**Found by** a review of the fix for requests that an old store drops, by a model.

**How it showed.** A cancel warned that one host alone had saved it. That host went away and the store went back, and
the shrink ran to its end.

**Cause.** Only labels could reveal an old store. To wait for every silent host would stall all removals after any
restart beside a dead one.

**Fix.** The coordinators keep the number of the newest request, and no removal goes on without them. A command that too
few hosts saved tells them itself before it answers. An operator that finds the store behind that number pauses the
cluster, with an event that asks for the request again.

**Cost.** One more entry in the coordinators' log for each request, and a field in their map. The request itself is
still lost. If the coordinators were out of reach too, nothing reveals it.

**Why the rest can't be closed.** Once the store has gone back, the request is only on hosts that stay away, or nowhere.
Everything within reach is then as in a run in which nobody asked, so Ebb does the same in both. That leaves two ways:

| Way | Why not |
|---|---|
| Hold every cluster after any restart beside a silent host | A dead host would stop its own replacement. It doesn't help either if no host saved the request. |
| Refuse a request that 3 zones can't save | A cluster in 3 zones could be neither paused nor cancelled with one down, and `ebb forget` of that zone's host could never succeed. |

**The attempt.** We built a narrower form of the first: after a restart, no live host's volume is destroyed until every keeper has rejoined or was forgotten. That leaves a dead host's replacement alone.
The test below still lost its cancel, and shrank from 15 members to 9, since no host had saved it. The rule can help only where a silent keeper did. In return, any restart beside one dead keeper
would hold a shrink for a person, against the promise of convergence. So we took it out. The command has exited 1, and volumes still go only on proof.

Several controllers remove the cause, since their log doesn't go back when one disk does.
With [the record of requests](../record-of-requests.md), such a command exits 1, which `regressions/operator/request_that_only_the_store_has.py` checks.

**Test.** `a_cancel_that_only_the_coordinators_have_heard_of_holds_the_shrink`, and
`request_dropped_with_old_store.py --cancel`, which no longer accepts a warning. `a_cancel_that_only_the_store_had_holds_the_shrink` has the rest, and is expected to fail.
