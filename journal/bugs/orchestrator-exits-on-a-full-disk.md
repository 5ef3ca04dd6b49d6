# A lone orchestrator stayed down after its disk had filled

Found in the project's own records.

**Cause.** After a failed write its memory is ahead of its store, so it exited, and nothing restarts it.

**Fix.** It ends its term instead, and refuses requests with the cause. Once its disk has 1 MiB free, it begins another term from what is stored, as a restart would.

**Left as it is.** Any other failure of the disk still ends the process. So does a full disk under one of several controllers, whose work another takes over.

**Test.** `the_orchestrators_disk_fills_up_and_no_accepted_request_is_lost` in `crates/cli/tests/faults/full_disks.rs`.
