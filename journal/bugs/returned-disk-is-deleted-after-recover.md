# A disk that was unmounted during `ebb recover` was deleted when it returned

**Found by** an independent test of recovery, by a model.

**How it showed.** The last replica's host started without its disk, so its member answered from an empty folder. The shards were recovered empty, and the member
replaced. Once the disk was mounted again, its folder was deleted with the only copy of 5 shards.

**Cause.** A recovery kept the folders of members that were silent or had newer logs. This member was neither.

**Fix.** Every label counts the cluster's recoveries. A folder whose label has missed one when its host joins was away then, and is kept, whatever its member said.

**Cost.** Such a folder goes to `volumes/set-aside` even if it has nothing of use. A disk that is mounted under a running agent while its member is already leaving is
relabelled unseen, and so is one that is the first to join a store that was lost since. Format: one JSON field in the store and the labels.

**Test.** The script, and `a_folder_that_was_away_during_a_recovery_is_kept_whether_or_not_the_store_could_name_it` in the orchestrator's `lost_store` tests.
