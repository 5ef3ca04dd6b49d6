# Large values used up a request's time

Found by CI, where `refusing_gateway_stops_reading` failed on a crowded machine. [The request's budget](../request-budget.md) had caused it. An `EXISTS` of 150 keys with values of 1 MiB got "request ran too long", in 4 tries of 4.

A member unpacks a cached block on its event loop, even to learn that a key exists. That took about 2.3 ms for each MiB, in 0.6.0 too, which answered after 350 ms of processor time.

| Option | Verdict |
|---|---|
| A longer limit for every request | Scripts and sorts would stall other clients for longer |
| More time for each byte that is counted as read | Repeated scans of one collection count as reads, and would get seconds |
| **Leave out the time in which the store gives a value of 64 KiB or more** | Kept. The limit of 1 GiB bounds it |

So such a request can hold a member for as long as it could in 0.6.0. Reading only a value's header would be better.

Tests: that script, and `only_work_that_is_excused_leaves_a_request_its_time`.
