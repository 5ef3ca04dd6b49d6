# A host that still ran 0.4.0 restored old values

**Found by** an independent test of the latest fixes, by a model.

**How it showed.** A restored cluster was `converged` and safe, with 25 to 307 of 5,120 changes undone. One host had no room for the new program, or only the control machine had been restarted with it.

**Cause.** [The first fix](restore-in-a-partial-upgrade-has-old-rows.md) went by the upgrade's record, and not by what hosts run.

**Fix.** A restore is refused while any host that isn't forgotten last joined with 0.4.0.

**Cost.** Such a host must be upgraded or forgotten first, even if it is down.

**What is left**, from the code and with no test. A host that first joins with 0.4.0 during a restore, and can't follow the upgrade, could still be given a member.

**Tests.** The script `upgrade_by_restart_restores_old_rows`, now with 0.5.0. The others were [deleted](../scripts-that-run.md#scripts-for-040) with the rule.

**Since 0.6.0** this can't arise, and the rules for it are gone. That release never writes format 1 or runs beside 0.4.0, whose homes take a [conversion](../converting-old-homes.md).
