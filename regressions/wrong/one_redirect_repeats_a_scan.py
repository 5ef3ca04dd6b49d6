#!/usr/bin/env python3
"""redis-py scans each key once after a single redirect to a gateway that its map lacked.

Its gateway and its standby are sealed, it reads one key, and it scans, before and after the seals are lifted. That is tried with
both protocols. PORTS may name a range that leaves the gateways no side ports.
"""

import redis
from streams import *

with Lab() as lab:
    streams, keys = Streams(lab), sorted(f"k{number}" for number in range(500))
    Client(streams.url).insist([("SET", key, 1) for key in keys], time.monotonic() + 20)
    clients = [redis.RedisCluster.from_url(streams.url, decode_responses=True, protocol=it) for it in [2, 3, 2, 3]]
    hosts = [streams.host, streams.standby]
    lab.ebb("maintenance", *hosts, "--for", "10m", "--force")
    lab.ebb("wait", "--hosts", *hosts, "--timeout", "30s")
    for client in clients:
        client.get("k1")
    scans = [sorted(client.scan_iter(count=100)) for client in clients[:2]]
    lab.ebb("maintenance", *hosts, "--for", "0s")
    streams.await_gateways()
    scans += [sorted(client.scan_iter(count=100)) for client in clients[2:]]
    lab.figure = f"scans of {len(keys)} keys gave {[len(found) for found in scans]}"
    lab.expect(all(found == keys for found in scans), "each key comes once")
