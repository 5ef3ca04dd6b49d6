# `DBSIZE` outlasted its client

**Found by** an independent test of clients, by a model.

**How it showed.** With a shard down it took up to 2.5 s, so a client with a timeout of 2 s resent the write behind it.

**Cause.** It waited for the running count and then for its own, each of up to 1.25 s.

**Fix.** The reply is due 1.6 s after the oldest waiting request came.

**Test.** `dbsize_outwaits_nameless_clients`: 9 increments doubled before, and none after.

**Cost.** Where a count takes over 0.8 s, a `DBSIZE` that comes during another may be refused.
