# A recovered cluster took writes under one coordinator

**Found by** a check of the manual against the product, by a model.

**How it showed.** After `ebb recover` had restarted a lost quorum, shards took writes at once. If a zone was down or the operator hung, one coordinator stayed alone meanwhile.
Its loss would have needed another recovery.

**Cause.** Only a creation waited until the seats were filled. Nothing on the way of a recovery looked at the voters.

**Fix.** While there is one voter, a recovered shard gets an epoch of two replicas at most, which serves reads. `status` says why. The command waits up to 5 s for the seats, so
that shards usually open for writes at once. Refusing the recovery until then was rejected, because it would have stopped reads too.

**Cost.** Writes need the operator after such a recovery. If no odd set of the members that are left spans `coordinatorZones`, they also wait until a person lowers it. That is so when
a cluster with the default of one coordinator to a zone has lost a zone and has no spare. The release before took writes then.

**A bug in the fix.** An independent test, by a model, found that lowering `coordinatorZones` was no help with three members left, since five seats were still to be filled.
Now a sole voter of a cluster that has shards is joined by the largest odd set that spans the zones, and the rest are seated when enough members are up.

**Rejected.** Seating three voters in three zones whatever the spec says would need no person. But writes would then be taken with the coordinators in fewer zones than the
spec requires, which the guarantees rule out.

**Test.** The script of this name, `recovery_with_a_zone_gone.py`, and `a_restarted_quorum_lets_shards_serve_reads_but_no_writes_until_it_has_more_voters` in the director's model.
For the smaller set, `recovered_with_too_few_for_seats.py` and the operator's stories whose names begin with `a_restarted_quorum`.
