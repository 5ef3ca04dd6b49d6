# A half-done destruction passed for a restore

**Found by** twenty runs of a test on a busy machine, by a model.

**How it showed.** In two of them, a destroyed cluster came back after its store was put back, once with most of its volumes gone.

**Cause.** A host noted the destruction as it deleted its first folder. If the orchestrator stopped before the second, the host then showed both the note and a folder, which means that a person has restored the volumes.

**Fix.** Only the cluster's last folder on the host leaves the note.

**Cost.** A host's deletions take turns for their rename, and read its labels.

**Tests.** `a_destruction_that_a_host_has_half_done_stands_though_the_store_is_put_back`, which failed before the fix.
