# A gateway forgot a pipeline's short head, and ran it twice

Found by a model's independent test of resends, with a packet capture.

**How it showed.** A link stalled after two `INCR`s of a redis-py pipeline, and delivered the rest after the library had timed out. The gateway refused the resent `SET`, and ran both `INCR`s again.

**Cause.** A part of up to 512 bytes counted as a whole pipeline, so its digests went as soon as the next command was parsed. For the same reason, bytes that came along with the end of the stream weren't read after a short part.
And 30 s of silence made a connection idle, even if the gateway had been frozen and still owed the reply.

**Fix.** A connection also keeps the eight pipelines that seemed to end before its last, for 30 s. Evidence beats both other guesses. [The decision](../where-a-pipeline-ends.md) has the options.

**Cost.** A connection that is given up can cost nine needless `UNCERTAIN`s for short calls where it cost one, and two if it repeats one call.

**A second fix.** A head in more than eight short parts still ran twice (`head_in_many_short_parts_runs_twice`). A connection now also keeps its last 128 writes, and each counts against a send that is long enough to hold it and all that followed.
That takes up to 4 KiB for a pool's connection. A loop of equal calls that gives its connection up can now cost its next pipeline of such calls an error for each.

**What is left.** A head in more than eight short parts whose resend is cut too, or that has over 128 writes (`head_that_is_cut_twice_runs_twice`). [Why it stays](../where-a-pipeline-ends.md#how-much-to-remember).

**Tests.** `a_head_that_came_in_short_parts_runs_once_even_across_an_upgrade`, `the_latest_short_parts_are_remembered_too_...`, and `regressions/wrong/short_head_is_forgotten_and_runs_twice.py`.
