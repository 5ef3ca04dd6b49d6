# A backup from before stamps passes for current after a reboot

**Found by** a model that listed the manual's promises, as a contradiction between the changelog and the manual.

**How it shows.** A home of `735e710f` is backed up, upgraded and written to. After a reboot the backup replaces the home. `ebb up` exits 0, and an overwritten value is served.

**Cause.** Those releases wrote no stamps, and the marks that would expose the backup are in memory.

**Two histories.**

1. A home is stopped under the old release, and moved to a new disk by copying its files. The machine reboots, and the new release runs `ebb up`.
2. The same copy is kept as a backup. The home is upgraded and takes writes. It is deleted, the copy is put in its place, the machine reboots, and the new release runs `ebb up`.

Ebb finds the same files in both, with the same kinds of times, and nobody else to ask. It can't wait, since nothing more will come. It can't refuse both, since the first is the upgrade
that release 0.4.0 documents, and must go on working.

**Fix.** Release 0.6.0 refuses both histories, since every such home now needs a [conversion](../converting-old-homes.md). The refusal says that it may be an old backup.
These other ideas were reasoned about, and not built.

| Idea | Why not |
|---|---|
| Refuse unstamped files that were born after their last write | It refuses the first history too, and misses a copy that keeps no times. |
| Note the upgrade outside the home | A home is all that Ebb stores. The note is gone with a lost or restored machine, which is when backups are used. A trial of the upgrade on a copy must not leave one either. |
| Have the store note which volumes have had stamps | It would tell if only the storage machines were put back, but not for a whole home. |

**Test.** The script of this name, and `an_old_home_is_refused_without_the_flag_and_left_as_it_is`. `backup_from_before_an_upgrade_is_unnoticed` covers the case without a reboot.
