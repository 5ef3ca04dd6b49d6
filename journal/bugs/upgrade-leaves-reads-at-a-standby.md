# An upgrade leaves reads at a standby

**Found by** an independent test of the clients' fixes, by a model. **It is open.**

**How it shows.** node-redis with `useReplicas` stayed connected through an upgrade from 0.4.0. After the finalize, 87 of 371 `GET`s missed the unawaited `DEL` before them.

**Cause.** It keeps the map of 0.4.0, which has a standby. That release doesn't record `READONLY`, so the inherited connection passes for one to a primary.

**Fix.** None was tried. Redirecting inherited connections would also move the clients that have stayed at a former gateway, with no hand-over. Until then, reconnect such clients after the upgrade.

**Test.** The script of this name, which is expected to fail.
