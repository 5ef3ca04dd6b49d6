# Ending an overrun maintenance ended somebody else's

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** One person's maintenance ran out, another began their own, and the first's `--for 0s` ended that.

**Cause.** A new maintenance dropped those that had run out, and a person with none is taken to mean anybody's.

**Fix.** A person's is kept, and a rolling run's while the host is in maintenance or overdue. We first treated both in the second way, which missed a host that had restarted (`overrun_after_reboot_ends_anothers`). Keeping the host sealed once the later one has ended took [another fix](ended-maintenance-unseals-anothers-overrun.md).

**Cost.** None.

**Tests.** `ending_an_overrun_maintenance_leaves_a_later_one_of_somebody_else`, and the script `overrun_maintenance_ends_anothers`.
