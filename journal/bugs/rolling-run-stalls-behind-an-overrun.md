# A rolling run stalled behind a maintenance that had run out

**Found by** an independent test of the latest fixes, by a model.

**How it showed.** The first batch's host stayed sealed, so the second waited for its whole `--for`, and the run exited 1.

**Cause.** The run's check spared its first batch, since ending the run's maintenance used to lift any seal. [It no longer does](ended-maintenance-unseals-anothers-overrun.md).

**Fix.** The first batch is spared only for what other rolling runs have left. Otherwise the run is refused at once, with the command that ends the maintenance.

**Cost.** That one command.

**Test.** The script `rolling_run_stalls_behind_an_overrun`.
