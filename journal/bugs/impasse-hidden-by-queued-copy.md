# `status` stopped saying why a shard with no full copy waited

Found by an independent test of the replication core, by a model.

**How it showed.** Two of a shard's disks were lost, and the repair found damage in the third. After 30 s the advice to run `ebb recover` gave way to advice
to replace sound members.

**Cause.** Receivers were given up on though there was nobody to send to them. Copies to others were then queued, and a shard with a queued copy was
never reported.

**Fix.** A queued copy hides no cause, and a plan that is on its way hides no impasse. While a shard has no sender, no copy is queued and no receiver is blamed.

A last copy with a flipped bit now serves around its hole, so that case no longer needs `ebb recover`. It is a blocker all the same, which points to the log that names
the damaged file. The script checks for that.

**Cost.** None.

**Tests.** `a_shard_with_no_source_keeps_saying_so_and_blames_no_receiver` in the director's model, and `regressions/outage/impasse_hidden_by_queued_copy.py`.
