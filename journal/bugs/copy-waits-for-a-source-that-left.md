# A copy waited for a source that has left the shard

**Found by** seed 9000143 of `--slow-survivor`, one of 200, on 5c456df58.

**How it showed.** A shrink was still waiting when Ebb began to empty a sidelined member, which that run forbids. The slow member looked like the cause, but the wait was for a copy between two sound ones.

| Second | Event in shard 7 |
|---|---|
| 3.63 | Copies are ordered from member 2 to 3, and from 4 to 5. |
| 3.68 | Member 3 has installed files up to entry 24, and leads a new epoch. Member 4 is left out, and becomes a former replica. |
| 3.70 | Member 5 installs files up to entry 23. The new primary's log doesn't reach back to them, so it calls for another pass, up to entry 28. |
| 5.91, 8.01 | Member 4 gets no more entries. Each time, it waits 2 s and refuses: "the source is behind the primary". The order stays as it is. |
| 8.06 | The slow member's grace ends. It was never recalled for the proofs, since the leavers were waiting for this copy too. |

**Cause.** `Running::judge` in `director/src/copies/transfers.rs` gives up at the first failure on a source that has left the epoch, since its log no longer grows. But `is_source_dropped` leaves out those in
`record.former`, whose logs don't grow either. They get the whole `WAIT_FOR_SOURCE`: 10 s, and a second more for each 256 MiB held. An epoch usually waits for running copies, and so keeps their sources
(`waits_for_other_copies`), but not in a shard that is short of full replicas, as a sidelined member's are.

**What it costs.** Only time: no acknowledged write is lost, and no answer is wrong. The shard takes writes meanwhile, with two full copies and three logs. One slow disk is within the fault model, and the simulator's expectation is right.
The 10 s are from the code, as the run stops sooner. This would look like the [last copy that stood still](three-untraced-stalls.md), but nothing shows that it is the same.

**Fix.** A former replica is given up as soon as it refuses for being behind. Giving up at any failure also passed this seed, but would throw a copy away whenever its source restarts.

**Cost.** The copy starts again from another source, as it did 10 s later. The source's own wait of 2 s stays.

**Test.** `a_copy_soon_gives_up_on_a_source_that_has_left_the_shard` in `crates/sim/tests/quick.rs`.
