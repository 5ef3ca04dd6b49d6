# Maintenance was accepted on a shard's last copies

**Found by** an independent test of the operator, by a model.

**How it showed.** During a slow rebuild, maintenance was accepted for the two hosts with the only copies of 19 shards.

**Cause.** The check counted the zones of home members that were down. A member that has been given up, wiped or
sidelined is not among those, though the shard is just as short.

**Fix.** The coordinators report who holds the live copies of each shard that has fewer than 3. Maintenance is refused
if all of them would be stopped. The check now judges only the state that the request would leave, and no longer asks
whether this request made it worse, which let a host pass while its pod was restarting.

**Cost.** Maintenance takes `--force` while the coordinators don't answer, and for a dead host of a cluster that can't
spare it.

**Harmless.** `status` uses the old list only to name the shards that miss a given member.

**Test.** `maintenance_goes_by_where_the_live_copies_are`, and `regressions/operator/maintenance_takes_last_copies.py`.
