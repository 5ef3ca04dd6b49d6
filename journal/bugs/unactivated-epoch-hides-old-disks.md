# An epoch that was never activated hid old disks

**Found by** an independent test of the replication core, by a model.

**How it showed.** The coordinators stopped just after a split, and its halves took writes for 20 s. Their replicas then booted from snapshots. 20 of 20 keys were stale, though six sound members had noted the commits.

**Cause.** Only commits of the active epoch counted as evidence. An escorted proposal commits too.

**Fix.** The map records a commit of any epoch that it has proposed, and a new primary must reach it. Members also repeat their commits to their neighbours every 10 s, since a lost message was never sent again.

**An attempt that failed.** Requiring the old epoch's witnesses to have that entry stopped a shard whose proposal had really been activated, and whose stand-in had every write. Any log may supply it now.

**Tests.** `commits_of_an_epoch_that_was_never_activated_expose_old_disks`, and `regressions/loss/unactivated_epoch_hides_old_disks.py`.
