# Ending the longer of two maintenances forgets a restart

**Found by** an independent test of the latest fixes, by a model.

**How it shows.** Two people begin one, the host restarts, and the longer is ended. The host stays sealed after the other has run out. `status` gives the command that ends it.

**Cause.** The seal notes the host's boot anew whenever its deadline changes, even if that only falls.

**Open.** No fix was tried, for lack of time.

**Test.** The script `shortened_maintenance_forgets_a_restart`, which is expected to fail.
