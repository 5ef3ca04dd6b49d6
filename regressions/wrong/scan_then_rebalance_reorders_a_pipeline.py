#!/usr/bin/env python3
# Expected to fail
"""A pipeline keeps each key's order, also when its client changes its gateway (docs/guarantees.md).

Default redis-py clients, each with one thread, are at rest while `ebb rebalance` moves them. Another on their machine is scanning.
Long afterwards each sends one pipeline, 2.5 s after the last: SET key pending, SET key paid. With --control the other only reads.
"""

import redis
from streams import *

with Lab() as lab:
    streams = Streams(lab)
    # So that they start at a gateway from which a rebalance moves them.
    lab.ebb("maintenance", streams.host, "--for", "10m")
    lab.ebb("wait", "--hosts", streams.host, "--timeout", "30s")
    time.sleep(3)
    other, *clients = [redis.RedisCluster.from_url(streams.url) for _ in range(11)]
    lab.ebb("maintenance", streams.host, "--for", "0s")
    time.sleep(5)
    for client in other, *clients:
        assert all(client.set(f"other:{n}", 1) for n in range(300))
    scanning, spoilt = other.scan_iter(count=1), 0
    for turn in range(250):
        other.get("other:1")
        if "--control" not in sys.argv:
            next(scanning)
        if not turn:
            lab.ebb("rebalance", "db")
        time.sleep(0.04)
    time.sleep(8)
    for number, client in enumerate(clients):
        key = f"order:{number}"
        replies = client.pipeline().set(key, "pending").set(key, "paid").execute(raise_on_error=False)
        [value] = Client(streams.url).insist([("GET", key)], time.monotonic() + 10)
        lab.say(f"the pipeline got {replies}, and {key} is now {value}")
        spoilt += replies[1] is True and value != b"paid"
        time.sleep(2.5)
    lab.figure = f"{spoilt} of {len(clients)} pipelines ran their first SET last"
    lab.expect(not spoilt, "each key has the last value that was acknowledged")
