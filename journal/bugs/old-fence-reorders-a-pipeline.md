# A fence was lifted in the middle of a pipeline

Known from a review of changed tests, and shown on real processes by an independent test of clients and gateways, by a model.

**How it showed.** A connection had got `MOVED`, and the slot had come back. The first part of a later pipeline was redirected and the rest ran, so a key ended as 116 and not as 400.
The simulator had been changed so that no slot came back in a pipeline.

**Cause.** A fence had to end, or its client would be sent round for ever, and a pause in a send passed for the end of a pipeline.

**Fix.** A fence never ends. Only the endpoint and members' ports set one, and it leads to a host's gateway, which [redirects nobody](shared-client-splits-a-pipeline.md).

**Designs that were dropped.** A repeat of the redirected command doesn't show that the client has read the reply, since pipelines repeat commands. `ASK` would, but simple clients don't follow it.

**Cost.** While no host has a gateway at all, a fenced connection is redirected to its own port.

**Tests.** The simulator's slots come back between the pieces of a pipeline again, `a_slot_that_comes_back_...`, and `regressions/wrong/old_fence_reorders_a_pipeline.py`.
