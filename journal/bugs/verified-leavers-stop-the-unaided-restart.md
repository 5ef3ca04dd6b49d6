# Verified leavers with no pods kept the quorum down

**Found by** an independent test of the replication core, by a model.

**How it showed.** No shard served with 14 of 15 machines up, even after `ebb forget`.

**Cause.** The restart waited to hear from verified leavers, whose deleted pods nothing recreated.

**Fix.** A leaver's pod is recreated for as long as its volume exists, and `status` names whoever is awaited.

**Test.** `regressions/outage/verified_leavers_stop_the_unaided_restart.py`.
