# A shrink never ended beside two overdue maintenances

**Found by** the simulator, and traced by a model's independent test.

**How it showed.** With links of 20 ms and empty shards, the epochs rose by about 450 in a minute, and the leaver kept its replicas.

**Cause.** The prolonged rests made the leaver a primary. That ended the rests, the primaries went back, and the rests began again before a copy could join.

**Fix.** The rests stay off for as long as an excluded member has replicas and no bytes are left to copy.

**Cost.** An overdue host isn't safe to stop for that long.

**Tests.** `an_overdue_maintenance_stays_out_of_a_drains_way_once_the_leaver_leads_nothing`, and `operator/overdue_maintenances_stop_a_drain`.
