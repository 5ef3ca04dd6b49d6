# A stopped client kept a gateway full

Found by an independent test of the gateway's fixes, by a model.

**How it showed.** A redis-py process that had written on 12 connections asked for 56 MB on each, and was stopped. For as long as it stayed so, that gateway refused other clients' large replies and pipelines.

**Cause.** A library that has sent a write is no longer closed, and a reply of which the socket has taken a part can't be replaced by an error.

**Why it isn't closed.** Closing the connection makes redis-py send its pipeline again, and a doubled write is worse than a refusal. Closing only when this connection's latest pipeline has no write isn't safe either, since the
same pipeline may have written at another node.

**Weighed on paper.** An error in place of each later value of the `MGET` needs no disk. But redis-py hands such errors to its caller as if they were values, and 64 plain `GET`s of 8 MiB would still fill the gateway.
Leaving these bytes out of the budget would unbound the gateway's memory.

**Fix.** After 30 s the rest of such a reply goes to a nameless file, and a task of its own sends it from there. An earlier attempt at this was left out because it made gateways depend on a disk. Here the bytes
count as memory until the file is synced, and are sent from memory if that fails. A disk that hangs holds up only the client that had stopped.

**Cost.** None unless the budget is exceeded. Such a connection can't move to a successor in an upgrade until it has read the reply. Past 4 GiB, the old behaviour returns.

**Test.** `regressions/outage/paused_readers_block_large_replies.py`, which also wakes the client and checks its replies.
