# node-redis gave up on commands that the gateway left unread

Found by an independent test of clients and gateways, by a model.

**How it showed.** In a stall of 8 s, 2,570 of 3,000 commands failed with a timeout. None had been sent.

**Cause.** The library gives a command 5 s to be written, and the gateway stopped reading when its window was full.

**Fix and cost.** It is read ahead, up to 64 MiB.

**Test.** `regressions/wrong/node_redis_times_out_unread.py`.
