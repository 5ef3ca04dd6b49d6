# A put-back control machine that restarted too soon ended live backups

**Found by** an independent test of fixes, by a model.

**How it showed.** After `ebb up --from-copy`, it restarted before any agent had got through. Its live cluster then needed `--take-over`, as `status` said.

**Cause.** What shows that the members have run all along was kept only in memory.

**Fix.** The store keeps those processes with each cluster, under the copy's id. Reading them from the pods again would do only until the first join, which overwrites them.

**Cost.** One more field of JSON. If 0.6.0 drops it, the backup stops as before.

**Tests.** `restart_of_a_put_back_control_machine_ends_backups` and `a_member_that_outlived_the_copy_counts_after_a_restart_too`.
