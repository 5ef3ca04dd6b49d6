# Who may write to a backup, and prune it

Six bugs lost backups because the writer acted on silence, or on a spec that it hadn't confirmed. The options that were set aside weren't built.

**Pruning.** A lease or request number in each step would fence old writers, but needs a new stored format, so it wouldn't work until an upgrade is finalized.
Instead each expiry asks the orchestrator, which checks the lease, the cluster's version, and that the keepers have saved it.

**Places.** A higher lineage can't give the right, since a trial and a recovery both raise it. So the cluster records the lineages in which it wrote to each place, and
`ebb up --from-copy` clears them. The same record shows that an empty place isn't new. Only `--take-over` overrides either.

**Restores.** The orchestrator knows only its own, so a hold is an object in the place. It has no expiry, since no timer tells a slow restore from an abandoned one.
The writer warns when a hold keeps it from pruning.

**The test.** The simulator has no store, and real processes meet a split's shared tables only by luck. So `crates/backup/src/tests` runs the real writer and readers in
simulated time, against a model of the members. It doesn't cover the members' own storage.
