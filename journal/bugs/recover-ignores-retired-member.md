# `ebb recover` ignored a retired member's copy

Found by an independent test of upgrade and recovery, by a model.

**How it showed.** A retired member still had its folder and full copies. Its shards lost their other disks, and the command started them again empty.

**Cause.** The leader chose the source, and it has no word of members that it has forgotten, and took none that was retired.

**Fix.** The orchestrator asks everyone who has a folder. If it needs a retired member, or one that was stopped may do better, it withdraws the
tombstone, records `cancelled`, and has the coordinators take the member back as a leaver. Its next proof covers every shard.

**Cost.** `ebb recover` is now one way back from `verified` and `destroyed` in the ledger.

**Tests.** `a_retired_member_that_was_stopped_is_started_again_for_its_copy` in `crates/cli/tests/recover.rs`, and
`a_retired_or_forgotten_members_copy_...` in the director's model.
