# A retirement filled hosts that were in maintenance

**Found by** an independent test of an on-call engineer's work, by a model.

**How it showed.** `ebb retire` moved members to three empty hosts that had been called safe to stop. Switching those off stopped everything.

**Cause.** A host in maintenance was only the last choice for a new member.

**Fix.** The retirement waits until that maintenance ends, and `status` says so. A growth, or the replacement of a dead member, still takes such a host if its zone has no other.

**Test.** `a_retirement_moves_nothing_to_a_host_in_maintenance`.
