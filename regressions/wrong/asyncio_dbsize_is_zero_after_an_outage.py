#!/usr/bin/env python3
"""`DBSIZE` is an estimate, and a stock client works unchanged. It must not call a full cluster empty.

A default asyncio redis-py client counts 2,000 keys. Each host is then down in turn, while the client goes on reading. Once the
cluster has converged, the client's plain `dbsize()` must be above 0. --control leaves the outages out.
"""

import asyncio

import redis
import redis.asyncio
from harness import *

KEYS = [f"key:{n}" for n in range(2000)]
run = asyncio.new_event_loop().run_until_complete

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    url = lab.json("endpoint", "db")["url"]
    redis.RedisCluster.from_url(url).mset_nonatomic(dict.fromkeys(KEYS, "v"))
    client = redis.asyncio.RedisCluster.from_url(url)
    counts = [run(client.dbsize())]
    for zone in "abc":
        if "--control" not in sys.argv:
            lab.ebb("chaos", "down", zone)
        time.sleep(3)
        assert all(run(client.get(key)) == b"v" for key in KEYS[:40])
        lab.ebb("chaos", "heal")
        lab.converges(30)
        time.sleep(2)
        counts.append(run(client.dbsize()))
    run(client.aclose())
    lab.figure = f"dbsize() of {len(KEYS)} keys, at first and after each outage: {counts}"
    lab.expect(all(counts), "it is never 0")
