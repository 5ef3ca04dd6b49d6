# An idle redis-py's first pipeline after a seal is reordered

**Found by** an independent test of stock clients, by a model. `SET k pending; SET k paid` left `pending` for 27 of 30 clients.

**Cause.** redis-py read a notice while it routed the pipeline, and sent the rest ahead.

**Fix.** A pool's notice waits for a request. A redirect needs a [ticket](../moving-clients-by-facts.md), which that entry describes with its cost and the attempts that failed.

**Test.** The script `first_pipeline_after_a_seal_is_reordered`. The tests of `moves/tickets`, and the simulator's latecomer, check the rule.
