# A lone orchestrator stayed down after its disk had filled

Found in the project's own records.

**Cause.** After a failed write its memory is ahead of its store, so it exited, and nothing restarts it.

**Fix.** It ends its term instead, and refuses requests with the cause. Once its disk has 1 MiB free, it begins another term from what is stored, as a restart would.
One of several controllers does the same with its log. At first it was left to exit, but controllers that share a disk then all did, and none came back.

Other failures of the disk were [fixed later](orchestrator_exits_on_a_disk_error.md).

**Tests.** `the_orchestrators_disk_fills_up_and_no_accepted_request_is_lost` and `controllers_whose_disks_fill_up_go_on_once_there_is_room`, in `crates/cli/tests/faults/full_disks.rs`.
