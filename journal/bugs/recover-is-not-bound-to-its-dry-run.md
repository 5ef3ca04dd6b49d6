# `ebb recover` could lose more than its dry run had shown

**Found by** the model that rebuilt the command, reading its own work.

**How it showed.** The dry run names a shard's last copy, and that disk is then lost. The command started the shard empty, and said so only afterwards.

**Cause.** The two runs used one calculation, but nothing passed from one to the other.

**Fix.** A dry run returns each listed shard's slots, epoch and entry. `ebb` keeps that in the home and sends it with the command, which is refused if it would take
in another shard, fall short of an entry, or find new damage. It checks again after it has restarted a quorum. The file is in the caller's home, not in the store: a dry run
writes nothing there, someone else's must not rebind it, and the store may be lost on the same day.

Shards get stuck one after another, so both runs [wait for those that are still trying](recover-misses-a-shard-that-is-still-trying.md). A dry run that lists nothing binds nothing.

**Cost.** A dry run from an incident that ended by itself makes the next command ask for a new one. A dry run from another home doesn't bind.

**Test.** `recover_loses_no_more_than_its_dry_run_showed` in the command's tests. `regressions/outage/faults_during_recover.py` kills the orchestrator and the new
quorum at each step of the command, and found nothing.
