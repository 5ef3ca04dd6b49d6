# Two short pauses of a gateway refused a client's whole backlog

Found by an independent test of the clients, by a model. 02cd9fd doesn't have it.

**How it showed.** ioredis with no name kept 10,000 small `INCR`s under way while the endpoint stood still for 0.15 s each second. 12 to 20% of them got
`UNCERTAIN not run`, for lack of room, from a nearly empty gateway.

**Cause.** Bytes that had waited in the socket began a hold, which ended only with the client's backlog. A library that multiplexes may always have one, so
a later pause was taken for part of the same long hold.

**Fix.** For a library that isn't pooled, a hold that only pauses caused is over once the socket has been read dry, and the next starts anew (`hold.rs`).
A hold for want of room still lasts as long as the backlog. A full gateway may be drawing out one long send, and a refusal is safer than its timeout.

**Cost.** None known.

**Tests.** `only_a_stream_that_has_caught_up_after_a_pause_starts_a_new_hold` in `hold.rs`, and `regressions/outage/two_hiccups_refuse_a_stream.py`.
