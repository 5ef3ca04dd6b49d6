# A reboot while a wiped coordinator is swapped in needed a person

**Found by** the simulator, seed 73004780 at `4ac936f`. Nothing was lost, and `ebb recover` ended it. The quorum now [restarts unaided](../one-dead-machine.md) after 10 s.

**How it showed.** One of three coordinators lost its disk, and every host lost power in the milliseconds of the joint change that seats its successor. All three logs were sound, and none would vote.

**Cause.** After a reboot, each half of a joint change needs enough logs to spare one as an old copy. The old half has only two, since the successor is another node.

**Why they can't just elect.** The new half alone doesn't cover every commit. A change takes effect when it is applied, so until then a leader commits later entries with the old voters only. Such an entry
may be on just the wiped disk and the one that is an old copy. A rule that uses the presence of the change's last entry might be safe. We have no proof of one, and tried no code.

**The window lasts one sync longer than the change.** In seed 43022281 at `52810b0` the leader had applied the change's end, but the power failed before any disk recorded
that commit. All three logs opened in the joint change, applied through entry 80 of 82. The simulator excuses the wait only while the latest applied membership is joint,
so that seed fails, and we left the check as it is. Its message says that `status` can't reach the coordinators only because the check passes on none of their answers.
All three report `suspects_old_disk`, from which the real `status` names `ebb recover`.

**Tests.** `a_power_cut_at_any_step_of_seating_a_wiped_voter_needs_no_person` in `crates/consensus/src/tests.rs` has the restart. Two in
`crates/coordinator/tests/simulation/main.rs` check that the old lineage elects no one. Their map has no shards, so it never restarts unaided.
