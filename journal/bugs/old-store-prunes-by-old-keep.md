# Old store prunes by old keep

Found by an independent test of backups, by a model.

- **How it showed.** An old store's `keep` deleted most of a history.
- **Cause.** The operator acted on whatever its watch showed.
- **Fix.** Each expiry needs the orchestrator to confirm that this version of the cluster is current and saved.
- **Test.** The script of this name.
- **Cost.** No pruning without the orchestrator.
