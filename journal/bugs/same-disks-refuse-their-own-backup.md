# The same disks refuse their own backup

**Found by** an independent test of the fixes of backups, by a model.

**How it showed.** A restore was refused on the empty disks that had just held its data.

**Cause.** The fix of `restore_fills_the_live_clusters_disks` admits up to 80% and loads up to 85%, while a cluster may run fuller.

**Fix.** None yet. Those limits should hold only on disks that another cluster uses.

**Cost.** It is open.

**Test.** The script `same_disks_refuse_their_own_backup`.
