# A frozen gateway ran a write that a later one had overtaken

**Found by** a review of the design, by a model.

**How it showed.** A client sent `SET key 1` to a frozen gateway, kept that connection open, and sent `SET key 2` to the gateway that the map then named. The first woke and ran its write, which left 1.
The client was a script on raw sockets. No stock library has been seen to do this.

**Cause.** A waking gateway refused old requests only from closed connections, and from libraries that time out.

**Fix.** After standing still for over 5 s, it refuses what has lain in a socket for over 2 s, unless the user is `proxy`.

**Cost.** A client that waits out such a freeze gets `UNCERTAIN not run`, where its requests used to succeed late.

**What is left.** The fix was run against writes that arrive 0.2 s and 10 s after the gateway wakes, as held-up packets would, and they still run. Both gateways get the same bytes at the same times as from a client that went back
and meant that order. Refusing would have to meet every write on a connection that is older than the freeze. The fix also misses requests that had been read before the freeze, the rest of a pipeline that had begun, and a socket that got more bytes in the last 2 s.

**Tests.** The script of this name, and `a_gateway_that_wakes_after_long_refuses_what_lay_in_an_open_connection`. `late_packet_runs_an_overtaken_write` is expected to fail.
