# A zone's evacuation can't be cancelled

**Found by** an independent test of an on-call engineer's work, by a model.

**How it showed.** While a rollout emptied a zone with `--retire`, `cancel`, `forget`, `replace` and `--drain-rate` were all refused.

**Cause.** Admission wanted a staying host in every zone, even for members that were to remain on a retiring one.

**Fix.** A zone counts while the cluster stays on a host there, for up to as many members as it had.

**Cost.** None.

**Test.** `a_cancelled_evacuation_undoes_all_of_itself_and_nothing_else`, and the script `zone_evacuation_cannot_be_cancelled`.
