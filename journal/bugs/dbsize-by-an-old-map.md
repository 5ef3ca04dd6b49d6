# The sum of DBSIZE over a client's nodes is wrong by an old map (open)

Found by an independent test of the clients, by a model. 02cd9fd doesn't have it.

**How it showed.** redis-py read all of 2,000 keys, but `DBSIZE` over its primaries gave 0 after their hosts were retired, and 741 after a growth from 3 members to 9.

**Cause.** A gateway counts the shards that the current map shows at it (`counted_members` in `slot_map.rs`). Clients are no longer redirected, so they keep an older map.

**Why it is open.** No fix was tried. Nothing in a `DBSIZE` tells how old its client's map is. It could follow scans, with the whole cluster at a main port and 0 at a quiet one, but
it is documented as an estimate for one node, and a sum over the hosts' main ports would then count each key many times. `DBSIZE` at the endpoint,
or of a client that has just connected, is not affected.

**Test.** `regressions/wrong/dbsize_by_an_old_map.py`, which is expected to fail.
