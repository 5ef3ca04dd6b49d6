# A returning controller undid a rotation

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A leader died in `ebb ca --rotate`, and the command was repeated and exited 0. When the first returned, its unsaved key could replace the saved one, and a host that was away was shut out.

**Cause.** Of two keys of the same step, a random id chose.

**Fix.** A key carries the lineage and term of the leader that proposed it, and the later one stands. A leader that finds an unpublished key proposes it again, and one that lacks the published key makes no other.

**Before a finalize.** Controllers of 0.4.0 drop that field, so a rollback let chance decide again. Until then a rotation is refused unless every controller has just shown the leader's authority, and no upgrade is under way.
That delays no protection, since the old key is trusted until every controller has the new one anyway. Putting the term into the id, which 0.4.0 does compare, was rejected: a random id of 0.4.0 would still win.

**What is left.** A rotation that 0.4.0 itself repeats, as after a rollback, has that release's bug.

**Cost.** `ebb ca --rotate` can wait for a new leader to catch up.

**Tests.** The scripts `repeated_rotation_is_undone` and `rollback_undoes_a_repeated_rotation`. The refusal in mid-upgrade has none.
