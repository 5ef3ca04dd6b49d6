# A command that meets a trial copy keeps the original from starting

**Found by** a model, by accident, while it wrote a script for [the laptop's bug](laptop-of-a-trial-deposes-the-original.md). It is open.

**How it shows.** A stopped home with a lone controller is copied, and controllers are added to the copy, at the original's address. `ebb status` in the original's home reaches the copy, and exits 0.
Once the copy is stopped, `ebb up` on the original fails after a minute, since no controller leads. It takes no upgrade. The error names `ebb up --recover-controllers`, after which the cluster converged.

**Cause**, going by the code. A command saves the controllers that it hears of in its home's list. The home's controller reads the same list at its start, and takes itself for one of several.

**Fix.** None has been tried.

**Test.** `command_that_meets_a_trial_stops_the_original`, which is expected to fail.
