# The rest of a refused pipeline ran while its refusals were unread

Found by a model's independent test of the manual's exceptions, with packet captures.

**How it showed.** A starved redis-py was silent for 0.77 to 0.95 s in mid-send. The rest of its refused pipeline ran, though 3.2 MB of refusals were still in the gateway's socket. The manual said that no server could tell.

**Cause.** A refusal ended by silence alone. So did a dismissal's, and that of a hand-over's cut-off.

**Fix.** A pool begins no pipeline before it has read every reply of the last. All three now ask `end_of_pipeline`, which goes on while a reply is unsent or unacknowledged.
An upgrade passes such a connection on with its refusal, since its client may never read.

**Cost.** The socket is asked every 50 ms, once the silence is over. A gateway that is stopping waits up to 30 s for a pool that reads none of its refusals.

**What is left.** Refusals that fit in the client's socket show nothing (`short_refused_pipeline_resumes`). [The decision](../where-a-pipeline-ends.md) has what we considered for those.

**Tests.** `a_refused_pipeline_stays_refused_while_its_replies_are_unread`, and `regressions/wrong/pipeline_resumes_before_its_refusals_are_read.py`.
