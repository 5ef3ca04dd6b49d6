# A `verified` leaver can take shards again

**Found by** an independent test of the fixes to the operator, by a model.

**How it showed.** Its zone's other member crashed between the two proofs, and it stood in for all 8 shards. After a lost store, a cancel then kept it. No write was lost.

**Cause.** So that a cancel can't lose a leaver that it calls staying, retirement moved to the second proof. Until then the coordinators know the member only as excluded.

**Fix.** None yet: **it is open.** Retiring in a step of its own, right after the record, has not been tried.

**Cost.** None.

**Test.** The script of this name, which is expected to fail.
