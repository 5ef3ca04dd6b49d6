# A returning controller undid a rotation

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A leader died in `ebb ca --rotate`, and the command was repeated and exited 0. When the first returned, its unsaved key could replace the saved one, and a host that was away was shut out.

**Cause.** Of two keys of the same step, a random id chose.

**Fix.** A key carries the lineage and term of the leader that proposed it, and the later one stands. A leader that finds an unpublished key proposes it again, and one that lacks the published key makes no other.

**What is left.** Controllers of 0.4.0 drop the field, so chance still decides until an upgrade from it is finalized.

**Cost.** `ebb ca --rotate` can wait for a new leader to catch up.

**Tests.** The script `repeated_rotation_is_undone`.
