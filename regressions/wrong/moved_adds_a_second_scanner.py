#!/usr/bin/env python3
"""A scan of the primaries of a map of any age gives each key once (docs/clients.md).

A default redis-py client loads its map. The host of db-1 is retired. The client reads one key that has moved, to db-2 if any has, and then
runs scan_iter three times. No key is written meanwhile. Each scan must give each key once.

--control leaves the one read out.
"""

import sys
import time

import redis
from harness import Lab, slot

with Lab() as lab:
    lab.ebb("up")
    lab.create(members=5)
    time.sleep(2)
    lab.url = lab.json("endpoint", "db")["url"]
    lab.fill(1 / 16, size=64)
    client = redis.RedisCluster.from_url(lab.url)

    def led_by(member):
        ranges = [shard["slots"] for shard in lab.json("shards", "db") if shard["primary"] == member]
        return {key for key in lab.filled if any(first <= slot(key) <= last for first, last in ranges)}

    before, host = led_by("db-1"), lab.members()["db-1"]["host"]
    lab.ebb("retire", host)
    lab.converges(60)
    if not before & led_by("db-2"):
        # The newcomer took them all, so it hands some on.
        lab.ebb("maintenance", lab.members()["db-6"]["host"], "--for", "5m")
        lab.until(lambda: not led_by("db-6"), 20)
    time.sleep(3)
    key = min(before & led_by("db-2") or before - led_by("db-1"))
    if "--control" not in sys.argv:
        client.get(key)
    counts = [len(list(client.scan_iter(count=1000))) for _ in range(3)]
    lab.figure = f"three scans of {len(lab.filled)} keys gave {counts}"
    lab.expect(counts == [len(lab.filled)] * 3, "each key comes once")
