# A restore in a partial upgrade had old rows

**Found by** an independent test of upgrades and backups, by a model.

**How it showed.** An upgrade from 0.4.0 had moved the machines and one of two clusters. A restore of a sound backup ended with no warning, and with 107 to 1,436 of 5,120 changes undone.

**Cause.** Until every cluster has moved, a new one starts on the earlier release. The reader of 0.4.0 [misreads a backup taken after a split](restore-after-a-split-has-old-rows.md). A rollback could hand a running restore to it too.

**Fix.** In an upgrade from 0.4.0, the transaction that accepts a restore also moves its cluster to the new release. The cluster can't go back until it is whole. A restore is refused while the machines are moving, since no member may be newer than its agent, and during a rollback. Refusing until every cluster has moved was simpler, but a staged upgrade can take days.

**Cost.** Those refusals. An automatic rollback takes the other clusters back, and then waits until the restore ends or its cluster is destroyed.

**Limits.** A restore that the orchestrator of 0.4.0 accepted has that release's bug. An agent hears of the move with the cluster, before its volumes and pods, but follows upgrades in a task of its own. By the code, if that task alone stalled until the cluster had formed, a member would load on 0.4.0. A later test [showed that](lagging-host-restores-old-rows.md).

**Tests.** `no_restore_is_left_to_a_release_that_misreads_backups`, and the script `restore_in_a_partial_upgrade_has_old_rows`.
`restore_that_an_upgrade_overtakes_has_old_rows` shows the first limit, and is expected to fail. Its three restores lacked 275, 347 and 1,116 of 5,120 changes, and none if the upgrade came first.

**Since 0.6.0** this can't arise, and the rules for it are gone. That release never writes format 1 or runs beside 0.4.0, whose homes take a [conversion](../converting-old-homes.md).
