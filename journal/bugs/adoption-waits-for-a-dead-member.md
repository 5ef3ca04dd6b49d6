# After a lost store, a zone's only dead member was never replaced

**Found by** an independent test of recovery and the operator, by a model.

**How it showed.** The store was lost together with the host of a zone's only member. No new member came, and with three zones no shard took writes.

**Cause.** An adoption ended only once each member without a volume was retired. That needed a new member in its zone, and none joins during an adoption.

**Fix.** A member that has been down for `replaceAfter` no longer holds the adoption, as the manual already said.

**Cost.** None.

**Tests.** `a_zones_only_member_is_replaced_though_the_store_was_lost_with_it`, and the script of this name.
