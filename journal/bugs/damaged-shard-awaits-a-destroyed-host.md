# A damaged shard waited for a destroyed host, and `status` gave no way out

**Found by** the simulator, seed 43040623 at `52810b0`.

**How it showed.** A replica's host was destroyed, and some keys were then damaged on every copy that was left. The shard stayed so, and the dead member never drained.
`status` suggested only `ebb up`.

**Cause.** The wait is right, since the absent member may have the last sound copy. But `status` named `ebb recover` only once its host was forgotten, and nothing said to forget it.

**Fix.** Once the member has been away for longer than a restart, the line names it, and points to `ebb recover --dry-run` in case it is gone for good. That command's refusal
says how to give it up. The suggested command is still the one that brings it back.

**Cost.** None.

**Test.** `a_damaged_shard_that_waits_for_a_member_says_how_to_go_on_without_it` in `crates/operator/tests/stories/status.rs`.
