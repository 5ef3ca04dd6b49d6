# An export might have read a primary that was known to differ

**Found by** a review of the fixes of backups, by a model.

**How it showed.** It didn't. With a bit flipped in a primary that a comparison had named, the export had the right value, in either format.

**Cause.** None. An odd replica gives up the lead, and in format 2 takes no cut.

**Fix.** None was needed.

**Cost.** None.

**Tests.** The script `backup_takes_the_odd_replica`, with and without `UNFINALIZED=1`.
