# Writes stop though a verified leaver could supply the third zone

**Open. Found by** an independent test of the known bugs, by a model.

**How it showed.** A shrink in three zones was paused after its first proof, and one zone's last staying member died. None of 100 keys could be written in 45 s, while that zone's leaver ran.

**Cause.** `Situation::may_join` keeps a proved leaver out of every epoch.

**Not yet tried.** Let it stand in when fewer than three zones are usable. It is no longer a noter, so this needs a check that a quorum which resumes from an older map still learns of that epoch.

**Test.** `regressions/outage/verified_leaver_lets_writes_stop.py`, which is expected to fail.
