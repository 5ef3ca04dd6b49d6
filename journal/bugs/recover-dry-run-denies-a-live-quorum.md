# The dry run denied a live quorum, and listed no shards after a lost one

Found by an independent test of the runbook, by a model.

**How it showed.** With only the leader out of the orchestrator's reach, the dry run said that there was no quorum. With the quorum really lost, it
couldn't say which shards were at risk.

**Cause.** The dry run returned before the founder was asked whether it had a leader, and only a leader knew what members held.

**Fix.** Each member says directly what it holds, and whether a leader has just spoken to it. The dry run and the command make the same plan from
that, and are refused alike.

**Cost.** None.

**Tests.** The script, and `with_every_coordinators_log_lost_...` in `crates/cli/tests/recover.rs`, which compares the dry run's rows with what is
then lost.
