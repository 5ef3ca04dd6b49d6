# An upgrade leaves reads at a standby

**Found by** an independent test of the clients' fixes, by a model.

**How it shows.** node-redis with `useReplicas` stayed connected through an upgrade from 0.4.0. After the finalize, 87 of 371 `GET`s missed the unawaited `DEL` before them.

**Cause.** It keeps the map of 0.4.0, which has a standby. That release doesn't record `READONLY`, so the inherited connection passes for one to a primary.

**Fix.** Such a connection can outlive any number of upgrades, and nothing marks it. But a standby gets no writes. So an inherited connection that has never written, at a gateway that isn't its client's own, has its reads redirected as [scattered](waking-redis-rs-swaps-equal-calls.md) ones.
One that has written stays, so nobody who merely stayed at a former gateway is moved amid writes. A pool reads and writes over different connections, and closes them all at a redirect. So it stays if its address and library have written at that gateway in the last ten minutes.

**Cost.** A client that only reads, and has stayed at a former gateway, is sent to its own after an upgrade.

**What is left.** A pool's standby connection from 0.4.0 is still served if a neighbour with its address and library writes at that standby. Redirecting it could double the neighbour's pipelines. An ignored test provokes it, and [both attempts](../fences.md#a-pool-reads-at-a-standby) are recorded.

**Test.** The script of this name now makes such connections itself, since 0.4.0 can't run beside this release. All three were served before, and none after. In CI, `an_inherited_connection_that_has_only_read_may_be_to_a_standby`.
