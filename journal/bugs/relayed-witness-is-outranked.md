# Cut links alone could lose a write, through a witness that was heard at second hand

**Found by** the simulator, on seed 42004050 at 96e5d30. The fix in `unmarked-witnesses-wait-for-a-live-third.md` caused it, so no release has it.

**How it showed.** A new primary replaced a committed entry that only opened an epoch. Reading the rule behind that led to a story that loses an acknowledged write with no disk
fault. It takes two superseded proposals, and a primary that reaches none of the old replicas while its stand-ins do. It was not shown on real processes.

**Cause.** A replica that sealed a witness for the primary passed on the log's end, less the entries that only opened epochs since the active one. They hold no write. But such an
entry is what makes the writes before it outrank the log of an earlier, superseded proposal, and an escorted epoch acknowledges those writes as soon as it is synced.

**Fix.** The log's true end is passed on. The same rule now judges a witness, whoever heard it.

**Cost.** If the only replica that the primary couldn't reach had opened a superseded epoch, that replica had to lead, or the shard waited for the link. Its entries are now
relayed too.

**Test.** `a_superseded_proposals_log_does_not_outrank_a_witness_that_is_heard_through_a_stand_in` in `crates/replication/tests/old_disks.rs`.
