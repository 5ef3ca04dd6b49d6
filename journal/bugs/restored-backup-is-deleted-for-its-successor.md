# A restored backup was deleted because its name had been used again

**Found by** an independent test of recovery, by a model, from a lead in the list of known bugs.

**How it showed.** A cluster was destroyed by mistake and its spec applied again. The home was then put back from a backup, and all five restored volumes were deleted
within 4 s, with no request and no proof.

**Cause.** The newer cluster's labels name the older as destroyed, and adoption took that as an order to delete. So did a grave in the store, for any folder that turned up.

**Fix.** A deletion is never inferred: only the folders that `--destroy-data` found are deleted, and any other folder of a destroyed cluster is set aside. A host that has
both deleted a cluster's folders and has them again shows that it was restored. That is recorded in the store and the labels, and such a cluster keeps its name.

**Cost.** If the store is lost before a host hears of `--destroy-data`, its folders stay in `volumes/set-aside` until a person deletes them. If a host with only the newer
cluster's folders rejoins first, the restored ones are set aside and not run. Format: an optional field, `restored`.

**Test.** The script, and in the orchestrator's `lost_store` tests `the_folders_of_a_destroyed_cluster_that_turn_up_again_are_kept` and
`a_restored_cluster_keeps_its_name_against_its_successor_and_its_folders_after_a_lost_store`.
