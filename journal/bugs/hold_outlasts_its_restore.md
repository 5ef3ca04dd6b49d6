# A restore's hold outlasted its cluster

**Found by** a review of the fixes of backups, by a model.

**How it showed.** By reading. The hold stayed, and stopped all pruning, if the operator was down when the cluster was destroyed, the cluster had never started, or the store failed once.

**Cause.** Only a task of the running restore released it, with one try.

**Fix.** The cluster's grave names the restore, and each operator releases those whose destruction is saved. A failed release is repeated.

**Cost.** Each new operator sends one deletion for each such grave. A finished restore's hold can still stay, if the operator ends before the store answers again.

**Tests.** `a_later_operator_ends_the_hold_of_a_restore_that_was_destroyed`.
