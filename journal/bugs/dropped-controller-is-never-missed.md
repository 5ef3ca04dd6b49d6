# A dropped controller is never missed

**Found by** an independent test of the controllers, by a model.

**How it showed.** With one of three dead, a reboot of another ended every warning.

**Cause.** Warnings were only about controllers that were still listed.

**Fix.** Only a person drops it now. `status` then warns while there are under three, and an alert fires at two. The script gives the person's command.

**Cost.** None.

**Test.** The script `dropped_controller_is_never_missed`.
