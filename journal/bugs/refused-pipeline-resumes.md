# A pipeline went on after some of its commands were refused

Found by an independent test of the fixes, by a model.

**How it showed.** redis-py got 1,024 `OK`, 12,012 refusals and 6,964 `OK` in one pipeline. A caller that sent the rest again from the first refusal counted increments twice.

**Cause.** Refusing ended whenever the socket was empty, and it is faster than sending. In a stall, each window of requests also waited and was given up by itself.

**Fix.** For a library with one pipeline on a connection at a time, refusing ends only after 750 ms of silence. The last reply is withheld until then, so the next pipeline is never taken for part of this one.
Once a request is given up, the later writes that aren't in doubt are too, and what has not started is refused.

**What is left.** Commands that were already under way on other slots may have run, and a sender that is held up for over 750 ms goes on. Each reply is true, so the manual says to go by each.

**Cost.** A refused pipeline takes 750 ms longer. One shard's outage refuses the rest of a long pipeline for that node's other shards too.

**Tests.** `a_pipeline_that_outgrows_the_backlog_...`, `no_write_runs_behind_one_of_its_pipeline_...`, `the_last_refusal_is_withheld_...`, and `regressions/wrong/refused_pipeline_resumes.py`.

**A second cause.** At a load of over 120, the script once had 50 commands run amid refusals. Its sender may simply have been held up, and we didn't reproduce that run. But reading the rule showed a hole.
A gateway that had stood still dated the silence from when the bytes arrived. A sender that was blocked by the full socket is silent for just that long, so the refusing ended before its next bytes could come.
The silence now begins no earlier than the last read that filled its buffer. The test is `a_refused_pipeline_stays_refused_if_its_sender_was_only_blocked_by_the_gateway`.

**Once more, at 4ab60a8b.** At a load of 200, one pipeline of the script had 3 `OK`, 2,565 refusals and 17,432 `OK`. The refusals end after 7 MB, which is about what the sockets hold. That fits a starved sender that didn't wake
for 750 ms once they had drained, which is the case that is left. We didn't time the sender, so it isn't proved.
Captures later proved it, and showed that the gateway [could have told](pipeline-resumes-before-its-refusals-are-read.md).
