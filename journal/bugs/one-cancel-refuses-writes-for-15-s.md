# One cancelled pipeline has equal ones refused for 15 s

**Found by** an independent test of the clients' fixes, by a model.

**How it shows.** Asyncio redis-py sent 40 `INCR`s every 20 ms. After one call was cancelled, the next 535 pipelines got `UNCERTAIN`.

**Cause.** [Pipelines of over 512 bytes in a row count as one](reset-doubles-a-long-pipelines-head.md), and each of their writes buys a refusal.

**An attempt that failed.** We let a gathered send of up to 6,000 bytes end a pipeline, since redis-py splits one only after more than that, or before a longer request. Only 1 later pipeline failed, though with 400 `INCR`s 371 still did.
But `misjudged_library_resends_a_pipeline` then ran an `INCR` and a `DEL` twice. A sender that pauses between two requests looks like one that has read its replies and begun another pipeline. So we took it out.

**Not tried.** Ending the refusals at the resender's first pause has the same flaw: a resend that stalls would run its tail twice. Forgetting a gathered send only when the next repeats it exactly would narrow that risk, but not end it.

**Two histories.** In one, a client sends 700 equal pipelines, cancels the last, and goes on. In the other, one pipeline of 700 equal parts is cut at its end, and sent again. If the sender or a proxy pauses after each part,
the gateway gets the same bytes at the same times. Holding a reply back tells them apart only if it outlasts every such pause, and the first client times out before that.

**A second attempt, which we shipped and then took out.** The two histories are equal only if something cuts the one pipeline exactly between two requests, and waits for the replies, again and again. We know who cuts pipelines, and where:

| Who | Where |
| --- | --- |
| Blocking redis-py | After more than 6,000 bytes, or before a longer request |
| The network | After a full segment, and mostly inside a request |
| A proxy | After a multiple of 512 bytes, or where the network did |

So after four parts in a row that none of them would have cut, each further such part is a pipeline of its own. The failed attempt had trusted the first. Only 1 later pipeline failed, and `misjudged_library_resends_a_pipeline` and `reset_doubles_a_long_pipelines_head` still held.

But a sender that paced one pipeline in five or more such parts, and then resent it, ran its early parts twice. That bought availability with safety, on a guess about who cuts where.

**Decision.** The two histories can't be told apart, so the gateway refuses in both, and the bug stays open. We also thought of having the client prove that it reads, by a push that is larger than its socket's buffer. A proxy would swallow that.

**What no rule here covers.** A part of up to 512 bytes still ends a pipeline. Otherwise one timeout would refuse every loop of lone `INCR`s for 15 s. A resend after such a part is [one that only `ONCE` makes safe](../../docs/clients.md#what-no-server-can-prevent).

**Test.** The script `one_cancel_refuses_writes_for_15_s` is expected to fail. `a_resent_pipeline_runs_once_however_cleanly_it_was_paced` fails with the second attempt.
