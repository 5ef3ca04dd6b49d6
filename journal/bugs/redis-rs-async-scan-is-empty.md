# redis-rs's async scan, and a scan at a listed gateway, gave no keys and no error

Found by an independent test of the clients, by a model. 02cd9fd has it too.

**How it showed.** With 15 members, 19 of 20 calls of `scan()` on an async cluster connection ended empty. So did `redis-cli --scan` at 14 of the 15 gateways' URLs from `ebb endpoint --all`.

**Cause.** One node of a map answers a scan, and the others are quiet ports, which say that they have no keys. redis-rs sends `SCAN` to a random node, and `ebb endpoint --all` printed the map.

**Fix.** `ebb endpoint --all` asks for a map of main ports. With that alone a listed address was not in the map that it showed, which broke `pipeline_redirected_in_part.py`, so a gateway's main
port now names itself as the scanner.

**Cost.** A scan at each of the listed URLs gives each key several times.

**redis-rs.** A gateway can't tell a scan of one node from a part of a scan of every node. With [one gateway for each client](../one-gateway-a-client.md), which replaced the fix above, the two are the same.

**An attempt that failed** (0b750fca, since undone). redis-rs was shown one gateway, as ioredis is, and both kinds of scan gave each key once. But an independent test, by a model, showed
that it then found no other gateway when that one died, and that a blocking pipeline of 100 MB hung at one connection's limit. Both worked in 02cd9fd, and its manual promises the first.

**Rejected.** A map of main ports would make `scan()` complete, but a scan of every node would then read the whole database once for each host.

**Tests.** `a_scan_at_any_listed_url_...`. `the_async_scan_of_redis_rs_...` and `regressions/wrong/redis_rs_async_scan_is_empty.py` pass. `redis_rs_finds_no_other_gateway.py` and
`redis_rs_pipeline_hangs_at_one_gateway.py` guard against that attempt.
