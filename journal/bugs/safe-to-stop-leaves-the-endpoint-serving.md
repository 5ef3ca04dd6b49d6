# A machine was safe to stop while its endpoint ran writes

**Found by** an independent test of other tests' leads, by a model.

**How it showed.** A planned reboot of a machine that was a host and a controller doubled `proxy` clients' increments.

**Cause.** Only the host's gateway was sealed, and `ebb down` killed the endpoint.

**Fix.** Gateways and endpoints [dismiss](../closing-a-connection.md) their clients at `SIGTERM`, which `ebb down` sends while the members still run. With several controllers, an endpoint is also sealed while its home's hosts are all in maintenance, and their seals wait for that.

**Test.** `safe_to_stop_leaves_the_endpoint_serving`: 9 doubled before, and none after, with 22 calls refused.

**Cost.** That endpoint refuses commands on keys throughout the maintenance. `ebb down` takes up to 6 s longer.

A retirement doesn't seal the endpoint, since the machine may stay a controller for good. Nor does a host in another home. There, only cutting the power with no shutdown can still double a write.
