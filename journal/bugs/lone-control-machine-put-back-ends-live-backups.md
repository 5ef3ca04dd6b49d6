# The only control machine, put back from files, ends live backups

**Found by** an independent test of the operator's fixes, by a model.

**How it showed.** The storage machines had served throughout, yet every backup stopped until `--take-over`. `ebb up` and `status` said so.

**Cause.** Such a home needs `--from-copy`, which is taken for a trial.

**Fix.** None yet. Members that never stopped would show that it is none.

**Cost.** It is open.

**Tests.** The script `lone_control_machine_put_back_ends_live_backups`, which is expected to fail.
