# Ending the longer of two maintenances forgot a restart

**Found by** an independent test of the latest fixes, by a model.

**How it showed.** Two people began one, the host restarted, and the longer was ended. The host stayed sealed after the other had run out.

**Cause.** The seal noted the host's boot anew whenever its deadline changed, even if that only fell.

**Fix.** A deadline that falls keeps the boot. A new maintenance notes it anew in any case, however short it is.

**Tests.** `a_restart_in_two_maintenances_still_counts_once_the_longer_is_ended`, and the script `shortened_maintenance_forgets_a_restart`.
