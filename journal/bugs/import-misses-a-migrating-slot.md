# Import misses a migrating slot

Found by an independent test of backups, by a model.

- **How it showed.** An import exited 0 without 500 of 3,000 keys.
- **Cause.** `CLUSTER SLOTS` shows neither a move nor a primary with no slot.
- **Fix.** Every primary's `CLUSTER NODES` must agree and show no move, before and after. The first attempt took addresses from there too, and a later test found that this broke clusters that announce hostnames.
- **Test.** The script, and `import_ignores_announced_hostnames`.
- **Cost.** A half-moved slot must be finished first.
