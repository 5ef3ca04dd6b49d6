# `ebb recover` gave up keys that a sound copy had

**Found by** the simulator, once it judged by the disks themselves what is unreadable. Until then it took the plan's word for that.

**How it showed.** The command listed keys as readable nowhere, in two cases. It would have deleted them, and kept the sound copy without using it.

- Seed 159 of `--lasting-damage`: the sound copy was on a retired member whose folder was still there. Only members that might hold *newer* entries were started or awaited.
- Seed 81000600: the sound copy was older, and only a stand-in's log led from it to the source's. The plan looked only for a direct connection.

**Fix.** Before it gives up a key, the command waits for every member that ever held the shard, and calls back retired ones that have a tree. It follows any member's log when it asks which copies can
catch up. Two members that a recovery left out may now pass committed entries to each other. Without that the plan gave up nothing and the mend never ended.

**Cost.** Giving up keys is refused while an earlier holder is down, until it returns or is named in `--give-up`. It also made
[a shard stick](unnamed-copy-is-never-asked-to-mend.md), which is fixed.

**Tests.** The two `no_key_is_given_up_...` in `crates/orchestrator/tests/core/recovery.rs`, and `a_former_holder_catches_up_from_a_stand_in_that_a_recovery_has_left_out` in `crates/replication/tests/damage.rs`.
