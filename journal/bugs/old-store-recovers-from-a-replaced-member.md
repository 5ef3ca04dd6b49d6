# With an old store, `ebb recover` went back to a member that had been replaced

**Found by** an independent test of the fixes to recovery, by a model. 02cd9fd has it too.

**How it showed.** The store was backed up, a host died, and every member moved to new hosts. The store was put back while those were down and the dead one was back.
`ebb recover` needed no `--give-up`, and 669 of 1,034 keys were wrong afterwards.

**Cause.** The [earlier fix](old-store-recovers-from-ghosts.md) doubted the store only if every member was empty. Here one had its old data, and a folder that an agent had made
again looked like a lost disk.

**Fix.** A host keeps a note of each volume that it removes, and shows the notes when it joins. If the store still has one of those volumes, it is an old copy, and a
quorum is restarted only with `--give-up unknown`.

**Cost.** An empty file on the host for each member that has left it, which stays. A full disk may get no note, and earlier releases wrote none.

**Tests.** `a_host_that_has_removed_a_volume_which_the_store_still_has_shows_that_the_store_is_old` in the orchestrator's core tests, and the script of this name.
