# No advice ended the wait for a member that can't start

**Found by** an independent test of the replication core, by a model.

**How it showed.** After a power cut, one member's volume couldn't be opened. `status` advised `ebb replace`, which waited, or `ebb forget`, which was refused because the host ran.

**Cause.** The advice assumed that an awaited member's machine was away.

**Fix.** For a member that keeps exiting on a live host, `status` gives `ebb recover --give-up`. After a lost store, it gives `ebb forget` for the hosts that haven't rejoined, which no test shows.

**Test.** `regressions/outage/dead_disk_after_a_power_cut_has_no_advice.py`, also with `--replica`.
