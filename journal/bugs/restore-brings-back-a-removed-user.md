# A restore brought back a user who had just been removed

**Found by** a model's independent test of backups.

**How it showed.** `ebb user remove` and a rotation exited 0, and `ebb restore --with-users` began before the next snapshot. Both old passwords opened the new cluster.

**Cause.** The users came from the backup's newest step, which is up to 2 s old, and any age if snapshots have stopped.

**Fix.** The cluster that was backed up has the last word: a user comes only if that cluster still has it, and with its present password. The same mistake showed once the original was destroyed, so a grave now keeps the last users. A copy of a cluster may be older than the backup, so beside one a user comes only if both agree. Having `ebb user` wait for a snapshot would have failed whenever the bucket was down.

**Cost.** A grave keeps up to 100 hashes. A restore with users waits for the keepers to be read. Another installation still knows only what the backup has.

**Tests.** `a_restore_brings_back_no_password_that_its_original_has_ended`, and `security/restore_brings_back_a_user_that_was_just_removed`.
