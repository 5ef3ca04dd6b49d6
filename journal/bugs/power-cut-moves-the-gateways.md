# A power cut just after a shrink gave every gateway a new port

**Found by** an independent test of power loss, by a model. 02cd9fd has it too.

**How it showed.** On XFS, or ext4 with `noauto_da_alloc`, the power failed a second after a shrink. The cluster came back, but a running redis-py client knew only the old ports, and failed for good.

**Cause.** A gateway's `served.json` is the only record of its ports. It was replaced with no sync at each change of the members, so the cut left it empty.

**Fix.** The thread that saves such files syncs them. That includes the members' directory.

**Cost.** Two syncs on each host for each change of a cluster's addresses, off any request's path.

**Test.** `regressions/outage/power_cut_moves_the_gateways.py`, which CI runs.
