# The sum of DBSIZE over a client's nodes is wrong by an old map

Found by an independent test of the clients, by a model. 02cd9fd doesn't have it.

**How it showed.** redis-py read all of 2,000 keys, but `DBSIZE` over its primaries gave 0 after their hosts were retired, and 741 after a growth from 3 members to 9.

**Cause.** A gateway counts the shards that the current map shows at it (`counted_members` in `slot_map.rs`). Clients are no longer redirected, so they keep an older map.

**An attempt that failed** (ea6bb5f0, since undone). `DBSIZE` followed scans: a main port counted the whole cluster, and a quiet one said 0. Sums were then right by a map of any age.
But an independent test, by a model, showed worse. Asyncio redis-py's plain `dbsize()` asks one node, and gave 0 after one host's outage. So did `redis-cli -c` after a redirect, with no fault.
A client that was idle through an upgrade counted each key once for each host.

**Fix.** Nothing in a `DBSIZE` tells how old its client's map is, or whether it is one of a sum. With [one gateway for each client](../one-gateway-a-client.md), every node counts the whole cluster, and a sum has one term.

**Test.** `regressions/wrong/dbsize_by_an_old_map.py`. `asyncio_dbsize_is_zero_after_an_outage.py` guards against that attempt.
