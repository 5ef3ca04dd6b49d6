# Sound replicas couldn't mend a later copy of a damaged one

Found by an independent test of the fixes to mending, by a model.

**How it showed.** Two replicas were away, a bit flipped on the third, and a new member took a copy with the hole and came to lead. When the two returned, the key still
gave `ERR`, and the cluster didn't converge.

**Cause.** Only the epoch's replicas were asked for rows, and only rows as new as the primary's files were taken. A former holder caught up only from the primary, whose log
began too late.

**Fix.** The primary asks former holders and leavers too. One that is behind takes committed entries from any holder's log, a stand-in's too. If no log reaches back to it, its
rows still count as a layer, which is enough when the bad run is no newer than it is. Nothing is given across a recovery, since the histories may differ.

Having the former holder lead would have reused the rebuild of a new primary, but each failed attempt would stall the shard.

**Cost.** While a mend is stuck, each of those members is asked five times a second.

**Limit.** If the bad run is newer than the holder and the log between them is gone, nothing says whether the key changed. Its value isn't guessed, and `ebb recover` sets that copy aside.
No fix is possible. Take two histories in which a write after the holder left did, and didn't, change the key. The log with that write is trimmed, so they differ only inside the bad block. Any answer
that is right in one is an older value in the other. Only a log with no cap would prevent it, and that fills the disk. `a_key_is_mended_from_a_sound_tree_that_no_log_reaches` is expected to fail.

**Tests.** `crates/replication/tests/damage.rs`, `a_tree_that_is_far_behind_mends_a_run_that_is_no_newer_than_itself` in `crates/storage/tests/storage/holes.rs`, and the script of this name.
