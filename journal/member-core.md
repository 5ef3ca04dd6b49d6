# A core for the member

## The problem

The simulator ran the replication node, and had its own version of everything around it. Its heartbeat sent every size and no latencies, it dropped the orders about room and pace,
its ticks were always 50 ms apart, and it had no admission at all. Two of the known faults were in exactly those parts.

## The choice

One core holds the node, admission, the heartbeat, orders and the spacing of ticks, and both the process and the simulator run it. The process keeps sockets, threads, and what only it can measure.

Admission used to be for each client's connection: a cold read or a full budget stopped that one reader. A gateway's link carries hundreds of clients, so stopping it would have made every
write wait for any cold read. A request now waits in a line for its link and slot, which is all that order needs. Past the budget each shard still gets a small share, so that one stalled shard can't take it all.

## Late ticks

A primary excused all of a replica's silence after any gap of over 500 ms between its ticks, taking that for a pause of its own. On a busy host ticks are spaced up to 400 ms apart, so one that was
100 ms late each time excused everything for ever. Judging by lateness and not by the gap would only have moved the threshold. Now a gap counts for at most 400 ms, and only the rest is excused, so
silence adds up however late the ticks are. With ticks 510 ms apart, the old code reported nothing in 3 s and the new code reports the replica.
