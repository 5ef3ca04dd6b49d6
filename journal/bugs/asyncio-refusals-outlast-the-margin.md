# asyncio redis-py counted twice beside a long pipeline in a stall

Found by an independent test of the clients, by a model.

**How it showed.** Tasks shared one default client while three zones were frozen. One sent 30,000 `SET`s over 15 nodes, and up to 19 of the others' 300 `INCR`s counted twice.

**Cause.** A gateway gives up 0.6 s before the client's timeout. The client parses 1,000 replies for each node before it yields, so the pipeline's refusals held its event loop
for up to 1.6 s. When a timer and a reply are due in the same turn, the timer wins, and the library sends the write again. Any other long turn would do the same.

**Fix.** The client asks for maintenance notifications, and times its read anew at each. While it waits for a reply, the gateway sends it `FAILING_OVER` and `FAILED_OVER` each
second. So its timer is always about 4 s away. The pair leaves its settings as they were. No wait of the gateway's has changed, in case a client ignores them.

**Cost.** A `socket_timeout` between 1 and 4.5 s no longer ends a wait for a shard.

**Ruled out, on paper.** Giving up after 3.5 s would leave a margin no longer than the turn that was measured. Pacing the refusals would need a rate that falls with the number of nodes, so
a long pipeline could take hours, and it would not cover a flood of true replies.

**What is left.** A loop that stands still for over 4 s, or for 0.5 s with `protocol=2`, which has no pushes, or with the notifications turned off. The first script still gets there when its client is short of
processor time. With a load of 75 to 85 on 32 cores, it counted twice in 2 of 10 stalls, whose longest turns took 6 and 11 s. `FAILING_OVER` alone would give 10 s, but would shorten a longer timeout
that a user has set, and so make that client resend when a gateway freezes.

**Tests.** `asyncio_redis_py_has_its_timeout_renewed_...`, and `regressions/wrong/asyncio_loop_stands_still.py`, which holds the loop for 1.6 s. The first script, `asyncio_refusals_outlast_the_margin.py`, is expected to fail.

**Later.** A gateway that sees the connection given up now [refuses the resend](../missed-replies.md).
