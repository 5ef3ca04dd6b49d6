# `EXEC` ran unwatched at another local gateway

**Found by** a model's independent test of local gateways.

**How it showed.** Default ioredis watched a key at a local gateway, which was then stopped. It returned within a second at its other seed, or at the same port with an empty home. Its `EXEC` overwrote another client's write.

**Cause.** The only note of the watch was in the first gateway's home.

**Fix.** Local gateways use the same holders as all others, [by way of two members](../watches-at-local-gateways.md). That also covers a client whose other seed is a host's gateway.

**Cost.** About 3 ms for a new slot's `WATCH` and for a connection's first transaction, which now need the hosts' gateways. There is one new message, which no member of 0.6.0 is sent.

**Tests.** The script of this name, `local_gateways_keep_watches_between_releases` and `watchers_at_several_gateways_stop_each_other`. `a_watch_that_dies_with_one_stops_a_transaction_on_its_slot_at_any_other_gateway`, and those in `crates/gateway/src/moves/notes/tests/guests.rs`.
