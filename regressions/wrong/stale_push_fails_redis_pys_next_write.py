#!/usr/bin/env python3
"""Only a redis-py that gave up a connection "before reading its replies" gets `UNCERTAIN` for equal writes (docs/clients.md).

Eight default cluster clients each run INCR on a key of their own, and read the reply. Their host has a short maintenance while they are
idle. Each then runs INCR again. With --control they speak RESP2, and so get no push.
"""

import redis
from streams import *

with Lab() as lab:
    streams, errors = Streams(lab), []
    seed, options = Client(streams.url), {"protocol": 2} if "--control" in sys.argv else {}
    clients = {f"key:{n}": redis.RedisCluster(*seed.seed, password=seed.password, **options) for n in range(8)}
    assert all(client.incr(key) == 1 for key, client in clients.items())
    lab.ebb("maintenance", streams.host, "--for", "10m")
    lab.ebb("wait", "--hosts", streams.host, "--timeout", "20s")
    lab.ebb("maintenance", streams.host, "--for", "0s")
    time.sleep(8)
    for key, client in clients.items():
        try:
            assert client.incr(key) == 2
        except redis.ResponseError as error:
            errors.append(str(error))
    lab.figure = f"{len(errors)} of 8 writes failed: {set(errors)}"
    lab.expect(not errors, "each new write runs")
