# `DBSIZE` was 0 while pods returned

**Found by** an independent test of a recorded history, by a model.

**How it showed.** A full cluster counted no keys for a moment after `ebb delete pods --all`.

**Cause.** A restarted member summed only the shards that it already served.

**Fix.** [Counts must cover every slot](../whole-counts.md). Before an upgrade is finalized, a member gives one sum, and only if it serves all that it leads.

**Test.** `dbsize_is_zero_as_pods_return`. Its finder saw it fail on 200e88c9.

**Cost.** `DBSIZE` is refused while a shard has no primary.
