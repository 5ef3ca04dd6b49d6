#!/usr/bin/env python3
"""A scan of every node returns every key, or fails with an error (docs/clients.md, "Scanning").

That must hold for a client that loaded its map while one member was down for a moment. No member is replaced.
Needs the `redis` package. With --control the client connects before the member goes down.
"""

import sys
import time

import redis
from harness import Lab, free_ports

control = "--control" in sys.argv
with Lab() as lab:
    lab.ebb("up", "--ports", free_ports(60))
    lab.create(members=15)
    url = lab.json("endpoint", "db")["url"]
    keys = {b"key:%d" % n for n in range(1000)}
    pipe = redis.RedisCluster.from_url(url).pipeline()
    for key in keys:
        pipe.set(key, "v")
    pipe.execute()

    early = redis.RedisCluster.from_url(url)
    lab.ebb("chaos", "down", "db-1")
    lab.until(lambda: len(redis.RedisCluster.from_url(url).get_primaries()) < 15, 10)
    client = early if control else redis.RedisCluster.from_url(url)
    lab.ebb("chaos", "revive", "db-1")
    lab.converges(60, 15)
    time.sleep(5)

    counts = []
    for _ in range(3):
        counts.append(len(keys & set(client.scan_iter(count=1000))))
        time.sleep(2)
    fresh = len(keys & set(redis.RedisCluster.from_url(url).scan_iter(count=1000)))
    lab.figure = f"scans by a map of {len(client.get_primaries())} nodes gave {counts} of {len(keys)} keys, a new client's {fresh}"
    lab.expect(all(count == len(keys) for count in counts), "each scan has every key, as none raised an error")
