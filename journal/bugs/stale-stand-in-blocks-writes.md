# A former stand-in's stale log kept a shard read-only

Found by an independent test of the replication core, by a model.

**How it showed.** With five members, one in maintenance, a stand-in restarted and another took over. Later that one died. Three zones were up, but every
write got `CLUSTERDOWN` until one of the two absent members returned.

**Cause.** The first stand-in still had its piece of log, which no longer met the primary's. So it could come back only through a copy, and nothing
ordered one, because it wasn't in the shard's home.

**Fix.** While a shard takes no writes, such a member is given a copy if it adds a zone that no other target does. That goes for leavers and former full
holders too. Dropping the stale log would be quicker, but it may be the only link between a former holder's files and a later stand-in.

**Cost.** The shard is read-only for as long as the copy takes. No format changes.

**Tests.** `a_stale_stand_in_is_given_a_copy_if_no_one_else_can_make_a_third_zone` in the director's model, and
`regressions/outage/stale_stand_in_blocks_writes.py`.
