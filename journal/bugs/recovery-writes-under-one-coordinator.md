# A recovered cluster took writes under one coordinator

**Found by** a check of the manual against the product, by a model.

**How it showed.** After `ebb recover` had restarted a lost quorum, shards took writes at once. If a zone was down or the operator hung, one coordinator stayed alone meanwhile.
Its loss would have needed another recovery.

**Cause.** Only a creation waited until the seats were filled. Nothing on the way of a recovery looked at the voters.

**Fix.** While there is one voter, a recovered shard gets an epoch of two replicas at most, which serves reads. `status` says why. The command waits up to 5 s for the seats, so
that shards usually open for writes at once. Refusing the recovery until then was rejected, because it would have stopped reads too.

**Cost.** Writes need the operator after such a recovery. If too few members or zones are left for the seats, they also wait until a person asks for fewer.
`status` at first named only the zones, which an independent test of the fix found to be no help with three members.

**Test.** The script of this name, `recovery_with_a_zone_gone.py`, and `a_restarted_quorum_lets_shards_serve_reads_but_no_writes_until_it_has_more_voters` in the director's model.
