# In a partial upgrade, a restore called a sound backup damaged

**Found by** a model's independent test of backups and upgrades.

**How it showed.** `ebb wait` advised destroying the cluster. In another run, `--with-users` against an orchestrator of 0.5.0 exited 0 and brought no user.

**Cause.** The new cluster wasn't among those that had moved, so members of 0.5.0 read its typed rows. That release also ignores the request's users.

**Fix.** Once the machines have moved to a release with a later format, so does each cluster that is being restored. `--with-users` is refused by a new `ebb` if the orchestrator is too old.

**Cost.** A restored cluster runs the release on trial, whatever the upgrade's selector. Before the machines have moved, and after a rollback, 0.5.0 still calls such a backup damaged.

**Tests.** `restore_in_a_partial_upgrade_calls_a_sound_backup_damaged` and `a_restore_gets_the_new_release_once_the_machines_have_it`. The refusal has none.
