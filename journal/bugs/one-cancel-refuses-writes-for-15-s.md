# One cancelled pipeline has equal ones refused for 15 s

**Found by** an independent test of the clients' fixes, by a model. It is open.

**How it shows.** Asyncio redis-py sent 40 `INCR`s every 20 ms. After one call was cancelled, the next 535 pipelines got `UNCERTAIN`.

**Cause.** [Pipelines of over 512 bytes in a row count as one](reset-doubles-a-long-pipelines-head.md), and each of their writes buys a refusal.

**An attempt that failed.** We let a gathered send of up to 6,000 bytes end a pipeline, since redis-py splits one only after more than that, or before a longer request. Only 1 later pipeline failed, though with 400 `INCR`s 371 still did.
But `misjudged_library_resends_a_pipeline` then ran an `INCR` and a `DEL` twice. A sender that pauses between two requests looks like one that has read its replies and begun another pipeline. So we took it out.

**Not tried.** Ending the refusals at the resender's first pause has the same flaw: a resend that stalls would run its tail twice. Forgetting a gathered send only when the next repeats it exactly would narrow that risk, but not end it.

**Two histories.** In one, a client sends 700 equal pipelines, cancels the last, and goes on. In the other, one pipeline of 700 equal parts is cut at its end, and sent again. If the sender or a proxy pauses after each part,
the gateway gets the same bytes at the same times. Holding a reply back tells them apart only if it outlasts every such pause, and the first client times out before that. So Ebb refuses in both.

**Test.** The script `one_cancel_refuses_writes_for_15_s`, which is expected to fail.
