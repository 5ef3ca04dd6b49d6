# A recovered cluster takes writes under one coordinator

**Found by** a check of the manual against the product, by a model. **It is open.**

**How it shows.** After `ebb recover` has restarted a lost quorum, shards take writes at once. If a zone is down or the operator hangs, one coordinator stays alone meanwhile.
Its loss would need another recovery.

**Cause.** Only a creation waits until the seats are filled. Nothing on the way of a recovery looks at the voters.

**A fix to try.** Have the leader refuse the shards' recovery while it is the only voter, as it refuses a proof. With a zone down, the person would then have to lower
`coordinatorZones` first, which must work while no shard serves.

**Test.** The script of this name, which is expected to fail.
