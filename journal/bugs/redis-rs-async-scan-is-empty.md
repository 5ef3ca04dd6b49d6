# redis-rs's async scan, and a scan at a listed gateway, gave no keys and no error

Found by an independent test of the clients, by a model.

**How it showed.** With 15 members, 19 of 20 calls of `scan()` on an async cluster connection ended empty. So did `redis-cli --scan` at 14 of the 15 gateways' URLs from `ebb endpoint --all`.

**Cause.** One node of a map answers a scan, and the others are quiet ports, which say that they have no keys. redis-rs sends `SCAN` to a random node, and `ebb endpoint --all` printed the map.

**Fix.** redis-rs is shown one gateway, as ioredis is, so a scan of any node and a scan of every node both give each key once. `ebb endpoint --all` asks for a map of main ports.

**An attempt that failed.** With that alone, a listed address was not in the map that it showed, which broke `pipeline_redirected_in_part.py`. A gateway's main port now names itself as the scanner.

**Cost.** One redis-rs client uses one gateway, so most of its requests cross to another host, and that gateway's death fails all that it has under way. If the gateway stays dead, it needs one of the
URLs that it was given. A scan at each of the listed URLs gives each key several times.

**What is left.** A gateway can't tell a scan of one node from a part of a scan of every node. So a quiet port still gives nothing to a client that asks only there: redis-rs under
another `lib_name` (`renamed_redis_rs_scan_is_empty.py`, which is expected to fail), or perhaps an untested library.

**Tests.** `the_async_scan_of_redis_rs_...`, `a_scan_at_any_listed_url_...`, and `regressions/wrong/redis_rs_async_scan_is_empty.py`.
