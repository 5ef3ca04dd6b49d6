# Open: a put-back control machine that restarts too soon ends live backups

**Found by** an independent test of fixes, by a model.

**How it showed.** After `ebb up --from-copy`, it restarted before any agent had got through. Its live cluster then needed `--take-over`, as `status` said.

**Cause.** What shows that the members have run all along is kept only in memory.

**Fix.** None has been tried. The stored process ids would still do while no host has joined.

**Cost.** None.

**Tests.** `outage/restart_of_a_put_back_control_machine_ends_backups`, which is expected to fail.
