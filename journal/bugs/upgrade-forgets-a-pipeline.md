# An upgrade made redis-py's resend run twice

Found by a review of the gateway's succession, and then shown on real processes.

**How it showed.** Ten clients each had a connection reset before they read an `INCR`'s reply, with an upgrade between the write and the reset. All ten `INCR`s ran twice.

**Cause.** A connection's snapshot lacked its last pipeline. The successor also never learned of connections that the predecessor had seen given up, before the upgrade or while both served the port.

**Fix.** The snapshot's JSON has a new field with the digests. While two processes serve, each appends the writes that it saw missed to a file in the gateway's folder, and reads the other's before it starts a pool's write.
The file begins with what the predecessor knew already. [The decision](../where-a-pipeline-ends.md#two-processes) says why it is a file.

**Cost.** During an upgrade, one `read` for each write of a pool. A resend that was refused by one process can be refused once more by the other.

**What is left.** Release 0.6.0 neither sends nor reads any of this, so the upgrade from it and the rollback to it are as before. A full disk loses the file's entries. A connection that is reset while it is between the processes
is noticed only when it arrives, so a resend that is faster than that runs. Fences aren't passed on, but an upgrade waits for hand-overs to end.

**Tests.** `a_head_that_came_in_short_parts_runs_once_even_across_an_upgrade`, `either_process_of_an_upgrade_stops_the_resend_...`, and `regressions/wrong/upgrade_forgets_a_pipeline_and_its_resend_runs_twice.py`.
