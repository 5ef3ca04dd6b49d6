# `ebb undo` lifted a cordon that was older than the change

**Found by** a model's independent test of the operator's tools.

**How it showed.** A node was cordoned, and a shrink retired it. After the undo it got a new member.

**Cause.** Every lifted retirement cleared the cordon.

**Fix.** Only `uncordon` and `retire --undo` do. `kubectl drain` cordons by itself, so its retirement takes that cordon over, and an undo of a drain still spreads members back.

**Cost.** A drain can't tell an older cordon from its own.

**Tests.** `an_undo_lifts_only_the_cordon_of_a_drain`, and `operator/undo_lifts_a_cordon`.
