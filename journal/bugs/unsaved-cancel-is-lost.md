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

**Test.** `a_cancel_that_only_the_coordinators_have_heard_of_holds_the_shrink`, and
`kb3_request_dropped_with_old_store.py --cancel`, which no longer accepts a warning.
