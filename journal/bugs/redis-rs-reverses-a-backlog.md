# redis-rs reverses a backlog of calls

**Found by** `waking_stream_swaps_equal_writes`, in one move of 60 on a crowded machine.

**How it showed.** Unawaited `INCR`s of one key got each other's replies. With a capture running, at a load of about 90, 0.6.0 had it in 40 of 120 moves of redis-rs. Stopping the gateways for up to 0.7 s at a time gave it too.

**Wrong guesses.** The first log had hundreds of refusals, so we suspected the tickets of equal writes, and then a standby that served calls itself.

**Cause.** In the capture, the calls went over one connection to one gateway, which answered them in the order in which they came. They had left the client last first.
redis-rs 1.8.6 holds new calls back while it loads a map, and then starts them all from one task. That task's budget in tokio runs out, and tokio wakes the calls that it has put off in reverse.

It needs no move, and no Ebb. Against one Valkey node in cluster mode, 20 calls that were spawned together kept their order in ten tries of ten. With 50 or more they never did.

**What we did.** No server can see this, so the manual lists it under what none can prevent. A move only supplies the backlog.
Our test client judged Ebb by the library's order, so it now exempts its sends from that budget. Against Valkey it then kept the order of up to 5,000 calls. Its workload and its check are unchanged.

That client at once showed [a reorder that was Ebb's](grown-pilot-passes-for-ended.md), in 2 of 120 moves, which the library's had been hiding. The first failure had no capture. It has the same refusals as cases that we traced to the library.
