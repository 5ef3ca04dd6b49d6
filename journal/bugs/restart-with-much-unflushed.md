# Shards stayed down after every member was killed under write load

Found by an independent test of storage and disks, by a model.

**How it showed.** With slow disks and large values, every member was killed once. About a sixth of the shards never served again, and `status` said that
they had no full copy, though all three were whole.

**Cause.** A start applied only 160 MiB of its log to the trees, and the rest in the background. The member registered those replicas as not full,
and only a copy in progress ever reported that a replica had become full.

**Fix.** A start applies every entry that it has read from the log, which takes no more memory than the killed process had for them. Only a log in spill
files, behind a copy that had just been installed, is still applied in the background. The store now says when any replica has caught up, so the coordinators
hear of it after a restart or a split too.

**Cost.** None.

**What is left.** For the seconds in which such a spilled log is applied, the replica counts as no copy in `status`.

**Tests.** `every_shard_is_full_at_the_start_...` and `a_replica_that_was_still_applying_...` in `crates/storage/tests/storage/restarts.rs`, and
`regressions/outage/restart_with_much_unflushed.py`.
