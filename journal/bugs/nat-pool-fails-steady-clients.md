# A NAT with several addresses fails steady clients

**Found by** an independent test of clients, by a model.

**How it showed.** On a healthy cluster, 86 of 5,012 calls of ioredis got `UNCERTAIN not run`.

**Cause.** Its map was chosen for one address, and its connection came from another, so it was redirected as a stray.

**Fix.** ioredis and node-redis have no standby. So a gateway to which they have not said `READONLY` is their primary, and serves them.

**Cost.** redis-rs and valkey-glide may send to any node, and are still redirected. The manual now asks them to keep one address.

**Test.** The script of this name.
