# The fleet's status binds no recovery

**Found by** an independent test of the fixes of recovery, by a model.

**How it showed.** Plain `ebb status` promised that a recovery lost nothing, and one then started five shards empty.

**Cause.** Only the status of one named cluster noted its promises.

**Fix.** All three queries for a status note them.

**Cost.** Those queries may ask the members first, while shards wait for a recovery.

**Test.** The script `fleet_status_binds_no_recovery`.
