# `ebb recover` restarted the quorum, and then waited for destroyed members

Found by an independent test of the rebuilt `ebb recover`, by a model.

**How it showed.** The best log was from before a shrink. The command stopped every shard, and was then refused for members whose folders were long gone.

**Cause.** The plan took the restarted map's members for possible holders without asking the ledger.

**Fix.** Members that the ledger shows as destroyed count only while they have a tombstone. This cost nothing.

**Still open.** Afterwards the cluster serves but doesn't converge: the operator waits for those members' hosts to report their volumes. The released version does so too.

**Test.** `regressions/outage/recover_refuses_after_stopping_every_shard.py`, which is expected to fail at its last check.
