# A partition lets a refused `EXEC` land later (fixed in part)

**Found by** a model's test of what [an earlier fix](resent-exec-lands-later.md) had left by reasoning.

**How it showed.** A watcher's gateway is cut off just before its `EXEC`. The watcher resends the transaction at another gateway and gets `UNCERTAIN`, and its next write gets `OK`. The partition heals, TCP delivers the first try, and it runs.
That happened in two runs of two, with a client on raw sockets that keeps its first connection open. If the client closes that connection, the first try didn't run, in two runs. Nor did it after a reset. No stock library has been seen to do this.

**Cause,** from the code. The second gateway counts a silent gateway's watch as lost, and waits 3.5 s for any copy that is under way. But the silent gateway keeps the watch, and starts the transaction whenever that arrives.

**Fix.** A gateway that finds itself cut off from the coordinators fails its open watches, so their transactions abort whenever they come. That takes it about 2 s, and the resend's error takes 3.5 s.

| Option | Verdict |
|---|---|
| Before it answers, the second gateway has the shard's primary end that slot's watches | Not built. It would close every case, but needs a new message, and aborts the neighbours' watches too |
| A gateway that has been cut off fails its open watches | Built. It needs no message |

We expected a first try that reaches the gateway just after the cut to land later all the same. It didn't, in one run with the fix and one without.

**Cost.** A loss of the coordinators for 2 s aborts each open watch once, even if the shards still serve.

**What is left.** A gateway that is silent only to other gateways and clients, and still hears the coordinators, keeps its watches. A firewall on its own ports shows that: the first try ran after the later write.
With a reset of the first connection it didn't. The first option would close this. So would an author that asks its holders before the `EXEC` of a watch that is over 3.5 s old, if the asker had told them of its refusal.
Both need a new message, and neither was built.

**Tests.** `partition_lets_a_refused_exec_land_later`. `blocked_gateway_lets_a_refused_exec_land_later` is expected to fail.
