#!/usr/bin/env python3
"""Every map has one primary, so the map may be of any age, and each key comes once (docs/clients.md).

Every process crashes and `ebb up` brings the cluster back, one host 2 s after the rest (up to 6 rounds).
Meanwhile an application that is starting tries
`RedisCluster.from_url(url)` (default redis-py) until it connects. Once the cluster has converged, it runs `scan_iter`.
With --control it connects only after the cluster has converged. Needs the `redis` package.
"""

import redis
from harness import *

KEYS, CONTROL = 500, "--control" in sys.argv


def connect(url, clients):
    deadline = time.monotonic() + 40
    while not clients and time.monotonic() < deadline:
        try:
            clients.append(redis.RedisCluster.from_url(url))
        except (redis.RedisError, redis.exceptions.RedisClusterException):
            time.sleep(0.1)


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=2,b=2,c=2,d=1,e=1")
    lab.create(members=10)
    url = lab.json("endpoint", "db")["url"]
    assert Client(url).insist([("SET", f"k{n}", 1) for n in range(KEYS)], time.monotonic() + 20) == ["OK"] * KEYS
    for crash in range(1, 7):
        lab.ebb("chaos", "kill", "all")
        lab.ebb("chaos", "down", "b-2")
        clients = []
        application = threading.Thread(target=connect, args=(url, clients), daemon=True)
        if not CONTROL:
            application.start()
        lab.ebb("up", check=False)
        time.sleep(2)
        lab.ebb("chaos", "revive", "b-2")
        lab.ebb("wait", "db", "--timeout", "40s")
        time.sleep(2)
        if CONTROL:
            application.start()
        application.join()
        keys = list(clients[0].scan_iter(count=1000))
        is_named = urllib.parse.urlparse(url).port in {node.port for node in clients[0].get_primaries()}
        lab.figure = (
            f"after crash {crash}, scan_iter gave {len(keys)} keys for {KEYS}; the endpoint has slots: {is_named}"
        )
        lab.say(lab.figure)
        if len(keys) != KEYS:
            break
    lab.expect(len(keys) == len(set(keys)) == KEYS, "each key comes once")
