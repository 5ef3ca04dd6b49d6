# A restored user wrote to a half-restored cluster

**Found by** a model's independent test of backups.

**How it showed.** During `ebb restore --with-users`, a client with its old password connected to a member's own port. 200 of 200 reads missed keys of the backup, and the restore then overwrote 200 of 200 acknowledged writes.

**Cause.** Gateways skip a cluster that is being restored. A member's port was guarded only by nobody having a password, and `--with-users` installed known ones at the start.

**Fix.** A member admits clients and local gateways by its directory alone. That now lists no user and no token until the restore is whole, so it no longer matters who has a password. We didn't hold the users back in the restore's request instead. A rollback would have dropped them, `ebb user remove` would have missed them, and the next source of passwords would have opened the hole again.

**Cost.** None. An agent of 0.6.0 still lists the users, so the fix holds for restores that begin after the agents' upgrade.

**Tests.** `members_know_no_user_until_a_restore_is_whole`, and `loss/restored_user_writes_to_a_half_restored_cluster`.
