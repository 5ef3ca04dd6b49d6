# The end of a split pipeline takes the ticket of its start

**Found by** `generators/hand_overs`, once in 1,092 moves. The first `INCR` of a redis-py pipeline ran after the 24 others on its key.

**Cause.** A ticket knows its request by its words, so an equal write of the pipeline's end took it. And one refusal ended all equal void tickets 500 ms later, so the rest of a slow resend ran.

**An attempt that failed.** We kept a connection's tickets in doubt while it had more of its pipeline. That caught only an end with more such writes than the start, and the next 1,027 moves had another case.

**Fix.** A pipeline takes its connections before it sends anything. So its end comes over one that was taken before the ticket was issued, and no such connection may use the ticket.
A request that comes alone there may be the end or the resend. It gets `ASK` to the same port. A resend then comes again at once, and an end joins its pipeline's redirected requests, in its turn. Neither gets an error.
Several requests together are no resend, since redis-py resends one by one, so they wait and then void the tickets. Each void ticket of a pool lasts until it has refused a request.

**Cost.** A connection's first resend takes two more round trips. If a longer end repeats the start's writes, both are refused. So are a neighbour's equal pipelined writes until the resends have come, or for 10 s.

A third thread's equal call can still use a ticket up before the end arrives. [The end is then redirected, or the start fenced](../fences.md#a-third-thread).

**Tests.** `split_pipeline_repeats_its_start` provokes the split: 6 of 9 pipelines lost their order before, and none after. In CI, `the_end_of_a_split_pipeline_uses_no_ticket_of_its_start`, and the simulator's latecomer, whose pool now sends equal writes.
