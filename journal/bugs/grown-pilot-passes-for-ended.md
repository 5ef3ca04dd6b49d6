# A pilot that had grown passed for ended

**Found by** a capture of `waking_stream_swaps_equal_writes`, once its client [kept its own order](redis-rs-reverses-a-backlog.md). It showed in 2 of 120 moves of redis-rs, at a load of about 160. 0.6.0 has the same code.

**How it showed.** In a rebalance, about five unawaited `INCR`s of each stream ran behind up to twelve later ones of their keys.

**Cause.** redis-rs's [pilot](../order-across-gateways.md#redirect-only-one-send) is the first request of a send. If nothing is heard of it for 300 ms, it is taken to begin a pipeline, and the rest of the send joins it under the same number.
Here the request had been resent and had run, and the successor's report was only slow. The report named no length, so the old gateway took it for the end of the longer pilot. It ran later calls while the redirects of the rest had yet to leave.
By the code, a long pilot of ioredis or node-redis, which grows after a second, had the same race.

| Option | Verdict |
| --- | --- |
| Refuse whatever follows a pilot that has grown | On paper. Every pipeline that is a pilot of redis-rs grows, so healthy moves would get errors |
| Announce the rest as a pilot of its own | On paper. A stream could make hundreds, and a neighbour's stopover could begin with any of them |
| Ask whether the last redirect has come | On paper. redis-rs resends in any order |
| Add the length to the report | It would change a letter that 0.6.0 must read |
| **Send the report a second time, with the length in the unused bits of its number** | Kept. 0.6.0 ignores a number that it doesn't know |

**Fix.** A pilot that has grown ends only at a report with its present length.

**Cost.** One more letter for a pilot of several requests. A successor that still runs 0.6.0 sends no length. So in the middle of an upgrade, the calls behind a grown pilot wait for the cut-off, and get `UNCERTAIN not run`.
So do those behind one with a request that got no ticket, as they did before unless the report crossed. No request outside a hand-over is touched.

**Test.** `the_end_of_a_pilot_that_has_since_grown_lets_no_call_pass_the_rest`, which swapped two calls without the fix.
