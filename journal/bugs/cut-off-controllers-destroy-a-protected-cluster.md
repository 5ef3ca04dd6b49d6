# Cut-off controllers destroy a protected cluster

**Found by** an independent test of other tests' leads, by a model.

**How it showed.** Two controllers of three, cut off with a minority of the keepers, deleted a cluster that the recovered third had protected. The command said "not saved".

**Cause.** Having once taken a term was enough to let folders go.

**Fix.** The same check as in [the destruction that strikes later](failed-destruction-strikes-later.md). The cluster's pods still stop on the far side, and start again when the cut heals.

**Cost.** None beyond that check's.

**Test.** `a_destroyed_clusters_folders_stay_until_the_request_is_saved`, and the script `cut_off_controllers_destroy_a_protected_cluster`.
