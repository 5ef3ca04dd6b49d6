# Maintenance was accepted where it stopped every write

**Found by** an independent test of the runbook, by a model.

**How it showed.** Two zones of four were put in maintenance and stopped, and no shard took writes.

**Cause.** The check counted the zones that were out, and not those that were left.

**Fix.** Three zones must keep a member that is up, sound, staying and not in maintenance. A later shrink or
retirement could take that zone away again, so such a leaver stays `drained`, able to stand in, until the maintenance ends.

**Cost.** In a cluster of 3 zones, maintenance of a zone's only host takes `--force`.

**Test.** `maintenance_leaves_three_zones_to_write_in`, `a_later_shrink_keeps_the_third_zone_until_the_maintenance_ends`,
and `regressions/operator/maintenance_stops_all_writes.py`.
