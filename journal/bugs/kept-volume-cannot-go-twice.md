# A volume that had been set aside could not be removed again

**Found by** an independent test of recovery, by a model.

**How it showed.** An old store made a kept member's folder again. Its second removal failed every second with "Directory not empty", and the cluster never converged.

**Cause.** The folder was moved onto the one that had been set aside before.

**Fix.** It takes the first name that is free. This cost nothing.

**Test.** The script.
