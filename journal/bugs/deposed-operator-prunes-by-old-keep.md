# Deposed operator prunes by old keep

Found by an independent test of backups, by a model.

- **How it showed.** An operator that was cut off went on pruning.
- **Cause.** Neither steps nor pruning needed the lease.
- **Fix.** Pruning and opening a place need it, and a writer that hears no member writes no step.
- **Test.** The script of this name.
- **Cost.** A backup can't reopen without the orchestrator.
