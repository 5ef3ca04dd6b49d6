# The close after a freeze reordered ioredis's writes

Found by a model's independent test of recorded histories.

**How it showed.** A local gateway was paused for 6 s under a stream of unawaited calls. After each pause, one acknowledged write ran behind about 45 later ones. Nine of ten `CLIENT KILL`s did the same.

**Cause.** A gateway refuses a stream that is older than a freeze for 0.8 s, and then closes it. Calls that are sent just then get no reply. ioredis resends those 100 ms later, and sends new ones at once.

**Fix.** The gateway ends only its own stream, and reads on until the client closes. It notes each write that still comes, and answers one equal write on a new connection with `UNCERTAIN not run`.
Keeping the connection open would do for a local gateway, but at a host's, earlier calls can be on their way for any time.

**Cost.** For a connection's first 15 s, each write of ioredis, node-redis and redis-rs takes a lock.

**What is left.** A connection with a watch is still closed outright. Our first version missed that its client's close in answer would pass for an orderly end of the watch.
A resend that goes to another gateway still reorders (`crossing_call_is_resent_at_another_gateway`), and [a letter would stop it](../stricter-refusals.md). `SIGTERM` still closes outright, since no resend can come back to that process. So do a revoked password and a new demand for TLS, whose sessions may parse nothing more.

**Tests.** `a_call_that_crosses_a_close_does_not_run_behind_later_ones`, `regressions/wrong/thawed_gateway_reorders_ioredis_writes.py` and `kill_reorders_ioredis_writes.py` beside it.
