# A hand-over repeats a scan's keys

**Found by** `generators/hand_overs`, with valkey-glide and a nameless node-redis.

**Cause.** Both scan the successor from cursor 0 once their node has lost its slots.

**Fix, for node-redis.** A last page that follows a notice is an error. That rule needed the library's name, and now covers every client that takes notices and has no pool.

**No server can end it for valkey-glide.** Against Valkey 9.1.0, a `CLUSTER FAILOVER` halfway gave it 2,000 of 1,000 keys too. It moves between two pages with no word to the old gateway, and its `SCAN 0` is that of a new scan.
Refusing those at the successor has no end, since a scan may pause for any time. Failing every page at the old gateway was written and dropped unrun: it misses a paused scan, and would stop all scans of a plain client at another's gateway.

**Test.** The script `hand_over_repeats_glides_scans` checks that no key is missing. It got each of 1,000 twice. The generator counts those two libraries' repeats, and fails on a missing key or any other's repeat.
