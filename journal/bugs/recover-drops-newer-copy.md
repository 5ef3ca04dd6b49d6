# `ebb recover` passed over a newer copy, and then deleted it

Found by an independent test of upgrade and recovery, by a model.

**How it showed.** The newest copy was on a member that was stopped. The command went on from an older one, and the member dropped its copy when it
returned.

**Cause.** Only members that were up counted, and a copy that a settled record doesn't name was dropped like any other.

**Fix.** The command asks each member what it holds, and is refused while one that may hold something newer is silent, unless its host is forgotten or
`--give-up` names it. A decision moves the shard's epoch numbers into a new era. A member whose log ends in an earlier one sets its copy aside before
it drops, truncates or replaces it, and keeps it if that fails. The volumes of those that were passed over are marked, and their agents move them
aside in place of deleting them.

**Cost.** A recovery needs `--give-up` for members that are dead. What is set aside takes space until a person deletes it. A recovered shard's epoch
number leaps by up to 2^24.

**Tests.** `recover_waits_for_a_member_that_is_away_...` in `crates/cli/tests/recover.rs`, `a_copy_that_a_recovery_passed_over_...` in
`crates/replication/tests/stories.rs`, `crates/storage/tests/storage/aside.rs`, and the guard `RecoveryWaitsForHolders`.
