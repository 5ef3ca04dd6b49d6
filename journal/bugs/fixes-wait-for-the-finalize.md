# Open: two fixed losses remain until an upgrade from 0.4.0 is finalized

**Found by** an independent test of recovery and upgrades, by a model.

**How it shows.** Every process runs 0.5.0. Two coordinators on old disks still outrun late members, and 30 of 30 writes are lost. A returning member still frees the last sound copy of a key.

**Cause.** Both fixes are off until the finalize. A candidate ignores `Caveat::CommitsLag`, since a leader of 0.4.0 lifts it only once the shard serves. A member frees a spare copy with no reading back.

**Fix.** None has been tried. A leader of 0.5.0 could itself hold back proposals until it has heard enough members. A member could keep such a copy until the finalize, unless room is short.

**Tests.** Two scripts showed it, and were [deleted](../scripts-that-run.md#scripts-for-040) with format 1.

**Since 0.6.0** this can't arise, and the rules for it are gone. That release never writes format 1 or runs beside 0.4.0, whose homes take a [conversion](../converting-old-homes.md).
