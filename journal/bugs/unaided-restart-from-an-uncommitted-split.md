# A restart from an uncommitted split lost one half's writes

**Found by** an independent test of the replication core, by a model.

**How it showed.** With one old disk, 48 of 100 acknowledged writes were undone under a `SAFE` status.

**Cause.** The restarted map had a split that no member knew of. What a stand-in showed of the parent was required of the parent alone.

**Fix.** An entry now counts for every half, and the quorum [waits for a person](../waiting-for-a-person.md).

**Test.** `regressions/loss/unaided_restart_from_an_uncommitted_split.py`.
