# The orchestrator exited at a passing error of its disk

**Found by** a review of the journal, by a model.

**How it showed.** By reading. After one failed sync, nothing recreated pods until somebody ran `ebb up`.

**Cause.** Only a full disk was waited out.

**Fix.** So are an I/O error, a read-only file system and a quota. The controller ends its term, and opens its store again each second, reading from the device. A lone one gives the cause meanwhile. Damage still ends the process.

**Cost.** None.

**Tests.** `an_orchestrator_whose_syncs_fail_goes_on_once_they_work`.
