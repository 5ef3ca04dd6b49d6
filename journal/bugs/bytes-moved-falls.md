# `bytesMoved` fell to 0 in mid-operation

**Found by** an independent test of clients' histories, by a model.

**How it showed.** Everything was killed in a shrink. Until the database was back, the restarted orchestrator showed 0
bytes moved.

**Cause.** Only the coordinators keep the count. The operator's milestones are 5 s apart, and the orchestrator's last
reading was in memory.

**First fix.** The orchestrator kept its last reading in an unsynced file. Storing each reading was rejected, since it would wake every agent at each `status`. The figure
still fell, from 26,212 to 0 in one run, if the file was lost or another controller took over while the database was down.

**Fix.** A figure is stored before it is shown, in a row that no watch is sent, so the earlier objection was a wrong guess. If the store takes over 200 ms, `status` shows the figure
before. Showing "unknown" while the database is down was rejected, because scripts are promised a number. The 0 between a request and the operator's next pass is
right: the operation shown beside it is marked as finished. The count belongs to the store, so it starts again with a lost one, and an old one shows less until the database answers.

**Cost.** One commit of the store for each `status` that finds a higher count, and none while nobody asks. It was not timed.

**Test.** `the_count_of_bytes_stands_while_the_database_is_down`, and the script `bytes_moved_goes_back_without_its_file`.
