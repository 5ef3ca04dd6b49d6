# One old controller erased the ledger

**Found by** an independent test of the known bugs, by a model.

**How it showed.** A shrink's 15 records and its audit line were gone, though a sound controller booted 25 s late.

**Cause.** An old log and a lagging one began a lineage after 10 s, to which the best log gave way.

**Fix.** The group [waits for a person](../waiting-for-a-person.md). `--recover-controllers` without the best log still loses those records.

Merging the late log's records back was reasoned about, and not built. Both groups have by then numbered other records alike, and the operator acts on each member's newest one. So a late `verified` could follow a later
`cancelled`. A merge would need a second, inert ledger, and a new message to carry it. The late controller keeps its log in a file that is set aside.

**Test.** `regressions/loss/one_old_controller_erases_the_ledger.py`.
