# Writes stop though a verified leaver could supply the third zone

**Found by** an independent test of the known bugs, by a model.

**How it showed.** A shrink in three zones was paused after its first proof, and one zone's last staying member died. None of 100 keys could be written in 45 s, while that zone's leaver ran.

**Cause.** `Situation::may_join` keeps a proved leaver out of every epoch.

**Fix.** Once that member has been down for 30 s, the operator calls the leaver back through the ledger, so it is no longer `verified` when it stands in. Lifting its exclusion also has the noters note it first.

**Cost.** Such a leaver needs both proofs again. One that the second proof has already retired stays out. It begins at `--finalize`.

**Test.** `regressions/outage/verified_leaver_lets_writes_stop.py`, and `leavers_are_called_back_if_the_cluster_stops_without_them`.
