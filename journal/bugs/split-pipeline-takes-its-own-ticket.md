# The end of a split pipeline takes the ticket of its start

**Found by** `generators/hand_overs`, once in 1,092 moves. The first `INCR` of a redis-py pipeline ran after the 24 others on its key.

**Cause.** By the code, an equal write of the pipeline's end took the ticket. A further write on that key then voids it, but only while the first is unanswered. A new connection starts 16 requests at a time, so it often wasn't.

**Fix.** A pool's connection keeps its tickets in doubt for as long as the gateway has more of its pipeline.

**What is left.** If the end has no more such writes than the start, or they come in a later packet, it still looks like the resend.

**Test.** The script `split_pipeline_takes_its_own_ticket`: 4 of 160 moves before, and none after, in one run each.
