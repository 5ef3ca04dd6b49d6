# `bytesMoved` fell to 0 in mid-operation

**Found by** an independent test of clients' histories, by a model.

**How it showed.** Everything was killed in a shrink. Until the database was back, the restarted orchestrator showed 0
bytes moved.

**Cause.** Only the coordinators keep the count. The operator's milestones are 5 s apart, and the orchestrator's last
reading was in memory.

**Fix.** The orchestrator keeps its last reading in `orchestrator/progress`. Storing each reading was rejected, since it
would wake every agent at each `status`. So if that file is lost, or another controller takes over, while the database
is down, the figure still goes back to the last milestone. The 0 between a request and the operator's next pass is
right: the operation shown beside it is marked as finished.

**Cost.** One new file, which is written in place and never synced.

**Test.** `the_count_of_bytes_stands_while_the_database_is_down`. The script `bytes_moved_goes_back_without_its_file` is expected to fail.
