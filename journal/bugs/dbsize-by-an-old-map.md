# The sum of DBSIZE over a client's nodes was wrong by an old map

Found by an independent test of the clients, by a model. 02cd9fd doesn't have it.

**How it showed.** redis-py read all of 2,000 keys, but `DBSIZE` over its primaries gave 0 after their hosts were retired, and 741 after a growth from 3 members to 9.
node-redis's plain `dbSize()` gave 730 after such a growth.

**Cause.** A gateway counted the shards that the current map showed at it. Clients are no longer redirected, so they keep an older map, and nothing in a `DBSIZE` tells its age.

**Fix.** `DBSIZE` follows scans: a main port counts the whole cluster and a quiet one answers 0, and every map has one main port. node-redis and redis-rs add up all primaries, and ioredis
is shown one node. redis-py asks only the first node of `CLUSTER SLOTS` by default, so its maps now begin with the one that counts. That gives it the whole count, where it got one node's share.

**Cost.**

- No node gives its own share any more, in `INFO` either. A sum over ports that aren't one map, such as the members' own, counts each key many times.
- One gateway asks every primary, as the endpoint does, so a cut link can leave a member's keys out.
- redis-py's default node can be a quiet one, which says 0: with `driver_info=None`, after a connection error, or when the asyncio client reloads a map with another scanner.

**What is left (open).** A map from 02cd9fd names only main ports. A client that is idle through the upgrade keeps it, and then sums 6,000 for 2,000 keys on 3 hosts until it loads another,
just as its scan repeats them. This fix caused that. It stays, because the old bug met every lasting client at every growth or retirement.

**Attempts at that which failed**, on paper. A request by such a map is the same as one to the scanner of a newer map. A main port that counts only while it is the scanner gives 0 by an old
map, which is the first bug again. One that counts once it has been the scanner must know of every map that any gateway has shown. Only a third port for each gateway would tell them apart.

**Tests.** `dbsize_adds_up_over_the_nodes_of_an_old_map`, `exactly_one_node_of_any_map_counts_the_keys`, and in `regressions/wrong`, `dbsize_by_an_old_map.py` and `dbsize_of_stock_clients.py`.
`upgrade_multiplies_dbsize.py` is expected to fail.
