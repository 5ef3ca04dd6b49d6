# A disk that was unmounted during `ebb recover` was deleted when it returned

**Found by** an independent test of recovery, by a model.

**How it showed.** The last replica's host started without its disk, so its member answered from an empty folder. The shards were recovered empty, and the member
replaced. Once the disk was mounted again, its folder was deleted with the only copy of 5 shards.

**Cause.** A recovery kept the folders of members that were silent or had newer logs. This member was neither.

**Fix.** Every label counts the cluster's recoveries. A folder whose label has missed one when its host joins was away then, and is kept, whatever its member said.

That left two ways for such a label to be brought up to date unseen, and both are closed:

- The disk was mounted under a running agent, which shows labels only when it joins. The agent now reads the label itself before it discards a folder. Before it relabels a
  folder that isn't the one it last labelled, or whose count has gone back, it leaves a file `returned` there, which keeps the folder of any cluster that was ever recovered.
- The disk was the first to join a store that had been lost since, so its count looked current. When a later label raises the count, every folder seen so far is kept.

**Cost.** Such a folder goes to `volumes/set-aside` even if it has nothing of use. So does one whose label can't be read, in a cluster that was recovered. Format: one JSON
field in the store and the labels, and the empty file.

**Test.** The script, the two `a_folder_that_was_away_during_a_recovery_…` in the orchestrator's `lost_store` tests, and
`a_disk_that_missed_a_recovery_is_kept_though_it_is_mounted_under_a_running_agent` on real processes.
