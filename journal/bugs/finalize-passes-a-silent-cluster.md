# Finalizing passes a silent cluster

**Found by** an independent test of upgrades, by a model.

**How it showed.** `--finalize` exited 0 while the coordinators paused, and cut off a member that ran the old program.

**Cause.** Only members that were seen to be up were checked.

**Fix.** A member that may run the old program must be seen to be down.

**Cost.** A cluster that is down holds finalizing up, if a host of its members is away too.

**Test.** `finalizing_takes_no_silence_for_a_yes`, and the script `finalize_passes_a_silent_cluster`.
