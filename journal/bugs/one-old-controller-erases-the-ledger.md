# One old controller erased the ledger

**Found by** an independent test of the known bugs, by a model.

**How it showed.** A shrink's 15 records and its audit line were gone, though a sound controller booted 25 s late.

**Cause.** An old log and a lagging one began a lineage after 10 s, to which the best log gave way.

**Fix.** The group [waits for a person](../waiting-for-a-person.md). `--recover-controllers` without the best log still loses those records.

**Test.** `regressions/loss/one_old_controller_erases_the_ledger.py`.
