# One cancelled pipeline has equal ones refused for 15 s

**Found by** an independent test of the clients' fixes, by a model.

**How it shows.** Asyncio redis-py sent 40 `INCR`s every 20 ms. After one call was cancelled, the next 535 pipelines got `UNCERTAIN`.

**Cause.** [Pipelines of over 512 bytes in a row count as one](reset-doubles-a-long-pipelines-head.md), and each of their writes buys a refusal.

**An attempt that failed.** We let a gathered send of up to 6,000 bytes end a pipeline, since redis-py splits one only after more than that, or before a longer request. Only 1 later pipeline failed, though with 400 `INCR`s 371 still did.
But `misjudged_library_resends_a_pipeline` then ran an `INCR` and a `DEL` twice. A sender that pauses between two requests looks like one that has read its replies and begun another pipeline. So we took it out.

**Not tried.** Ending the refusals at the resender's first pause has the same flaw: a resend that stalls would run its tail twice. Forgetting a gathered send only when the next repeats it exactly would narrow that risk, but not end it.

**Two histories.** In one, a client sends 700 equal pipelines, cancels the last, and goes on. In the other, one pipeline of 700 equal parts is cut at its end, and sent again. If the sender or a proxy pauses after each part,
the gateway gets the same bytes at the same times. Holding a reply back tells them apart only if it outlasts every such pause, and the first client times out before that.

**Fix.** The two histories are equal only if something cuts the one pipeline exactly between two requests, and waits for the replies, again and again. We know who cuts pipelines, and where:

| Who | Where |
| --- | --- |
| Blocking redis-py | After more than 6,000 bytes, or before a longer request |
| The network | After a full segment, and mostly inside a request |
| A proxy | After a multiple of 512 bytes, or where the network did |

So after four parts in a row that none of them would have cut, each further such part is a pipeline of its own. The failed attempt had trusted the first. Only 1 later pipeline now fails, and `misjudged_library_resends_a_pipeline` and `reset_doubles_a_long_pipelines_head` still hold.

**What it risks.** A sender that gives redis-py's name, paces one pipeline in five or more such parts, and then resends it, runs its early parts twice. So did one that paced it in parts of up to 512 bytes. Both are resends after a broken connection, which only `ONCE` makes safe.

**What is left.** Pipelines of over 6,000 bytes still count as one, unless they are asyncio redis-py's with RESP3. Each pipeline of over 512 bytes costs a call to the kernel for its segment size.

**Test.** The script `one_cancel_refuses_writes_for_15_s`, and `only_a_run_of_parts_that_look_whole_is_taken_for_separate_pipelines`.
