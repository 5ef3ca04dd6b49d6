# A halted upgrade is never rolled back

**Found by** an independent test of upgrades, by a model.

**How it showed.** An upgrade halted at a cluster that it had yet to move, or that someone had stopped. A moved one then failed, and stayed down.

**Cause.** A rollout kept only its first halt, and that one called for no rollback.

**Fix.** The failure of a running cluster whose step has begun replaces any other halt. It costs nothing.

**Test.** The script `halted_upgrade_is_never_rolled_back`.
