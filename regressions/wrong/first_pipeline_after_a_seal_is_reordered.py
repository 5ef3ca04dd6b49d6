#!/usr/bin/env python3
# Expected to fail
"""A pipeline keeps each key's order, also when its client changes its gateway (docs/guarantees.md). Of a client that is idle in a
hand-over, docs/clients.md says only that its connection is closed.

Default redis-py RedisClusters, each used by one thread, are at rest while their gateway's host enters maintenance. The host stays
on. When all that is over, each sends one pipeline: SET key pending, SET key paid, GET key. The key must end as `paid`.
--control leaves the maintenance out.
"""

import redis
from streams import *

with Lab() as lab:
    streams = Streams(lab)
    clients, spoilt = [redis.RedisCluster.from_url(streams.url) for _ in range(30)], 0
    for client in clients:
        client.set("other", 1)
    if "--control" not in sys.argv:
        lab.ebb("maintenance", streams.host, "--for", "10m")
        lab.ebb("wait", "--hosts", streams.host, "--timeout", "30s")
    time.sleep(10)
    for number, client in enumerate(clients):
        key = f"order:{number}"
        replies = client.pipeline().set(key, "pending").set(key, "paid").get(key).execute(raise_on_error=False)
        [value] = Client(streams.url).insist([("GET", key)], time.monotonic() + 10)
        if replies[1] is True and value != b"paid":
            lab.say(f"the pipeline got {replies}, and {key} is now {value}")
            spoilt += 1
    lab.figure = f"{spoilt} of {len(clients)} pipelines ran their first SET last"
    lab.expect(not spoilt, "each key has the last value that was acknowledged")
