# A keeper's snapshot lifts a protection

**Found by** an independent test of the known bugs, by a model.

**How it showed.** With an old store, one keeper on a snapshot and two away, a saved `deletionProtection` was unknown, and the cluster could be destroyed.

**Cause.** The keepers that were read met those that had saved the request in the one old disk.

**Fix.** The keepers' record lists those that a term began without, even after others have taken their place. `--destroy-data` is refused until each has rejoined or been forgotten.

**Rejected.** Counting one rebooted keeper less. Two snapshots would beat it.

**Left.** In the same faults a cancel or a revocation is overlooked until a keeper that has it returns. Leavers still go only on proof.

**Cost.** After a restart, a dead keeper must be forgotten before any cluster is destroyed.

**Test.** `a_destruction_waits_for_every_keeper_since_one_may_have_an_old_disk`, and the script `keepers_snapshot_lifts_a_protection`.
