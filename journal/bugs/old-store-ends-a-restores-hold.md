# Old store ends a restores hold

Found by an independent test of the operator's tools, by a model.

- **How it showed.** The orchestrator's store was put back during a restore. The hold went, and `keep` pruned the cut.
- **Cause.** The operator took a cluster that the store lacked for a destroyed one.
- **Fix.** It asks the orchestrator, which agrees only once the destruction is saved.
- **Test.** `a_store_that_lacks_a_cluster_does_not_call_its_restore_abandoned`, and the script.
