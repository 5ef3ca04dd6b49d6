# A rebalance refuses new proxy clients

**Found by** an independent test of clients, by a model.

**How it showed.** While a redis-py had an idle connection to a gateway, 60 of 60 new `proxy` connections from its address were refused there.

**Cause.** A connection gets its address's order before it logs in, and was spared only at the next census.

**Fix.** It drops the order at its first request.

**Cost.** None that we know of.

**Test.** The script of this name.
