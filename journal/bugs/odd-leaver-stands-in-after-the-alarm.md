# An odd replica served again once the alarm was cleared

**Found by** two independent tests of the fixes of recovery, by models.

**How it showed.** 25 of 100 keys read wrong, after a paused replacement of an odd replica and the loss of its successor's disk. So did 180 of 1,500 reads after an odd member was switched off and came back.

**Cause.** A round dropped the verdict on a member that it hadn't compared, though that member kept its rows.

**Fix.** The map keeps the verdict on a former replica apart from the alarm, until it installs a sound copy or is forgotten. It answers no client and is no source. If it is a full replica again, the alarm returns.

**Cost.** If the report of its new copy is lost with a leader, the alarm returns needlessly, and `ebb compare` clears it.

**Tests.** `a_verdict_outlasts_the_alarm_for_a_leaver_that_keeps_its_rows`, and the scripts `odd_leaver_stands_in_after_the_alarm` and `odd_replica_returns_after_the_alarm`.
