# One read-only disk kept every cluster down

**Found by** an independent test of the operator, by a model.

**How it showed.** After `ebb delete pods --all`, the operator's pod went on a host whose disk was read-only, and stayed
there. No pod was recreated.

**Cause.** Its placement ignored disk faults and past failures, and only an operator that had a process was ever given
up as hung.

**Fix.** A disk fault makes a host unfit. A pod in a crash loop moves at once to a host where it hasn't failed. One that
follows no changes for 30 s, with or without a process, moves to the host where it failed least recently, and so does
one that is deleted by name.

**Cost.** A pod's status has a new optional field, its streak of exits.

**Test.** `the_operator_keeps_off_a_broken_disk`, `an_operator_that_fails_is_tried_on_every_host_in_turn`, and the
script `operator_stays_on_broken_disk`.
