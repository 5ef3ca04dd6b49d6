# A member that lagged in many shards passed its documented memory

**Found by** an independent test of memory under faults, by a model. 0.4.0 has it too.

**How it showed.** A member of 128 shards that returned after 1.5 GiB of writes peaked at 1,172 MiB, and its senders at about 490, where the manual gives 320. With 1,024 shards it reached 3,190 MiB.
A member of 32 shards whose disk hung reached 545 MiB.

**Cause.** A learner could have 16 MiB unsynced in each shard, and no commit waits for it, so the admission of requests bounded nothing. Entries that are read from spill files also cost the sender memory until they have left.

**Fix.** See `crates/replication/src/shared_windows.rs`. No message changes, so each half works beside members of 0.4.0.

- A primary's learners on one member share one window, and all members share three. Eight shards at a time read their backlogs for a member, each until it has caught up. One that waits for its turn slows no writes.
- A replica that lacks committed entries shares that window too, but waits for no turn and always has one batch. A current replica is sent all that it was.
- A member with four windows unsynced as a learner ignores those shards' appends and probes, until it has synced some.

**Not chosen.** A window for each peer alone bounds nothing among 90 members, where each shard has another primary. Dividing it by the number of members would slow the move of a hot shard.
Not reading from the connection would hold up the current shards and the leases on it. Dropping appends but answering probes would have every window sent again for as long as a disk hangs.

Now no member passes 230 MiB in either case, or 246 with 1,024 shards.

**Cost.** A returning member's shards catch up one after another. A stream whose append was ignored waits for its next probe.

**Tests.** `a_learner_with_a_hung_disk_takes_only_so_much_and_catches_up_afterwards` and `a_replica_takes_all_that_it_is_sent` in `crates/replication/tests/bounds.rs`, the unit tests in `shared_windows.rs`,
and `returning_member_passes_its_memory.py` and `hung_disk_fills_a_members_memory.py` in `regressions/outage`.
