# The only control machine, put back from files, ended live backups

**Found by** an independent test of the operator's fixes, by a model.

**How it showed.** The storage machines had served throughout, yet every backup stopped until `--take-over`. `ebb up` and `status` said so.

**Cause.** Such a home needs `--from-copy`, which was taken for a trial.

**Fix.** A cluster keeps its places if a host still runs [a process that the copied store knows](../a-store-knows-that-it-is-a-copy.md).

**Cost.** If all of a cluster's members have restarted since the copy was made, it looks like a trial, and still waits for `--take-over`.

**Tests.** `only_a_member_that_outlived_a_copy_of_the_stores_files_keeps_the_backup_going`, and the script `lone_control_machine_put_back_ends_live_backups`.
