# valkey-glide's replica reads leave their pipeline

**Found by** an independent test of clients, by a model.

**How it showed.** With `PREFER_REPLICA`, 55 of 100 batches of `SET` and `GET` read the old value. If its first call was a write, every such read was refused instead.

**Cause.** Only a connection that had said `READONLY` was shown the standby for just one slot. valkey-glide loads maps over another, and redis-rb before it says so.

**Fix.** While a valkey-glide at an address has said `READONLY`, none there is shown a standby. Showing both the one-slot map failed: valkey-glide gives those replicas to all slots, and by its source redis-rb leaves that slot no master. That attempt also showed that `CLUSTER NODES` overflowed as it halved a range of one slot, which is mended.

**Cost.** Such clients depend on the addresses that they were given if their gateway dies.

**Test.** The scripts `glide_reads_leave_their_pipeline` and `glide_replica_reads_are_refused`.
