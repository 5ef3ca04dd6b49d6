# A waking asyncio client scans each key twice

**Found by** `generators/hand_overs` with `SEED=11`, once in 84 moves of that client, at a load of about 300.

**How it showed.** Nameless asyncio redis-py was idle through a rebalance. Its next scan gave 2,000 keys for 1,000.

**Cause.** By the code, a redirect adds the successor to its primaries, and the old gateway refused a new scan only if the client named itself redis-py. It wasn't captured.

**Fix.** It refuses any pool that takes notices and may be redis-py.

**Cost.** Such a client loads a map and begins again.

**Test.** The script of this name, with debug builds: 2 of 96 moves before, and none of 288 after.
