#!/usr/bin/env python3
"""redis-py scans each key once after a redirect from a main port, which is all that a gateway in a crowded range has.

The client applies the redirect to a map that it has just loaded, as it does if a notice came first.
"""

import redis
from streams import *

with Lab() as lab:
    streams, keys = Streams(lab), sorted(f"k{number}" for number in range(500))
    Client(streams.url).insist([("SET", key, 1) for key in keys], time.monotonic() + 20)
    lab.ebb("maintenance", streams.host, "--for", "10m")
    lab.ebb("wait", "--hosts", streams.host, "--timeout", "20s")
    client = redis.RedisCluster.from_url(streams.url, decode_responses=True)
    try:
        redis.Redis.from_url(f"{streams.url.rpartition(':')[0]}:{streams.ports[streams.host]}").get("k1")
        lab.expect(False, "the sealed gateway redirects")
    except redis.exceptions.MovedError as redirect:
        client.nodes_manager.move_slot(redirect)
    found = sorted(client.scan_iter(count=100))
    lab.figure = f"{len(found)} of {len(keys)} keys from {len(client.get_primaries())} primaries"
    lab.expect(found == keys, "each key comes once")
