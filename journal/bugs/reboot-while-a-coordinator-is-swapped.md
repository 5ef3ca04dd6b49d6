# A reboot while a wiped coordinator is swapped in needs a person

**Found by** the simulator, seed 73004780 at `4ac936f`. **It is open.** Nothing is lost, and `ebb recover` ends it.

**How it showed.** One of three coordinators lost its disk, and every host lost power in the milliseconds of the joint change that seats its successor. All three logs were sound, and none would vote.

**Cause.** After a reboot, each half of a joint change needs enough logs to spare one as an old copy. The old half has only two, since the successor is another node.

**Why it isn't fixed.** The new half alone doesn't cover every commit. A change takes effect when it is applied, so until then a leader commits later entries with the old voters only. Such an entry
may be on just the wiped disk and the one that is an old copy. A rule that uses the presence of the change's last entry might be safe. We have no proof of one, and tried no code.

**Test.** `a_power_loss_while_a_wiped_coordinator_is_swapped_in_needs_a_person` in `crates/coordinator/tests/simulation/main.rs`, expected to fail.
