# A stopped client keeps a gateway full (open)

Found by an independent test of the gateway's fixes, by a model.

**How it showed.** A redis-py process that had written on 12 connections asked for 56 MB on each, and was stopped. For as long as it stayed so, that gateway refused other clients' large replies and pipelines.

**Cause.** A library that has sent a write is no longer closed, and a reply of which the socket has taken a part can't be replaced by an error.

**Why it is open.** Closing the connection makes redis-py send its pipeline again, and a doubled write is worse than a refusal. Closing only when this connection's latest pipeline has no write isn't safe either, since the
same pipeline may have written at another node.

**An attempt that was left out.** After 30 s the rest of such a reply went to a temporary file, with the I/O in a task of its own. The script then held, and the stopped client got its replies whole when it woke. It gives
gateways a dependence on a disk that they don't have today, and there was no time for an independent test of that.

**Test.** `regressions/outage/paused_readers_block_large_replies.py`, which is expected to fail.
