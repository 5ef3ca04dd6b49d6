# A waking asyncio client scans each key twice

**Found by** `generators/hand_overs` with `SEED=11`, once in 84 moves of that client, at a load of about 300. **It is open.**

**How it showed.** Nameless asyncio redis-py was idle through a rebalance. Its next scan gave 2,000 keys for 1,000.

**Cause.** It isn't traced. Its map probably had both gateways for a moment.

**Fix.** None was tried.

**Test.** The script of this name, which is expected to fail, though it hasn't yet shown the bug.
