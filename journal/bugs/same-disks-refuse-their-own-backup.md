# The same disks refuse their own backup

**Found by** an independent test of the fixes of backups, by a model.

**How it showed.** A restore was refused on the empty disks that had just held its data.

**Cause.** The fix of `restore_fills_the_live_clusters_disks` admits up to 80% and loads up to 85%, while a cluster may run fuller.

**Fix.** Those limits hold only on a disk where another cluster has a member or a claim. Any other may be filled as far as clients could fill it.

**Cost.** Beside another cluster, a restore past 80% is still refused.

**Tests.** `a_restore_may_fill_only_disks_that_no_other_cluster_uses`, and the script `same_disks_refuse_their_own_backup`.
