# A copy that had moved away was never freed

**Found by** an independent test of [the roll call before a copy is freed](returning-member-drops-its-copy-by-an-old-map.md), by a model. That fix caused it.

**How it showed.** After a growth with a backup, each old member kept its moved shards' tables for good. So did the leavers of a cancelled shrink. A member with such a stale copy can't stand in,
so in three zones one death then stopped some shards' writes for 13 s.

**Cause.** The leader sends a member no more records of a shard once one of them has released it. If the member had to wait, for the backup or as a leaver, the shard's epoch had often changed by the time
it called the roll. Replicas ignore questions from an earlier epoch.

**Fix.** A member reports the size of a copy that it wants to free with each survey. The leader answers a size from a released member with the shard's latest record, if that is settled.

**Cost.** One record for each such copy and survey, until it is freed. No message changes.

**Tests.** `a_spare_copy_is_freed_though_its_shard_has_changed_its_epoch_since_it_moved`, the script of this name, and `stale_spare_copy_stops_writes`.
