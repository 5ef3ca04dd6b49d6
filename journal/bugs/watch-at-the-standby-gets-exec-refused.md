# A `WATCH` at the standby gets its `EXEC` refused

**Found by** `watch_stays_at_the_old_gateway`, which had passed until [tickets](../moving-clients-by-facts.md) came.

**Cause.** A neighbour had been suspected. A capture showed redis-rs sending `WATCH` to its standby, by then the successor, while it reconnected. Its `EXEC` went to the old gateway, and its own use of the key denied it a ticket.

**Fix.** During a move, a `WATCH` that is its first request on a connection gets one `READONLY`, at which it loads a map.

**Test.** That script, which passed three times of three.
