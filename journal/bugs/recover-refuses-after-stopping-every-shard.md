# `ebb recover` restarted the quorum, and then waited for destroyed members

Found by an independent test of the rebuilt `ebb recover`, by a model.

**How it showed.** The best log was from before a shrink. The command stopped every shard, and was then refused for members whose folders were long gone.

**Cause.** The plan took the restarted map's members for possible holders without asking the ledger.

**Fix.** Members that the ledger shows as destroyed count only while they have a tombstone. This cost nothing.

Afterwards the cluster served but didn't converge, on the released version too: the operator waited `replaceAfter` for those members' hosts to report their volumes.
It now gives up at once on a member that the ledger shows as destroyed. One whose records have been archived still takes that wait.

**Test.** `regressions/outage/recover_refuses_after_stopping_every_shard.py`.
