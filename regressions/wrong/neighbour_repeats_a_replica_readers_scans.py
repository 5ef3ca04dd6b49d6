#!/usr/bin/env python3
"""A scan "returns each key that exists throughout once, or fails. Only valkey-glide and node-redis may repeat keys" (docs/clients.md).

Asyncio redis-py with a load balancing strategy starts during a maintenance. After that has ended, another starts at the same address, and so at
another gateway. The first then makes two calls at once, and afterwards scans once a second. With --control it has no strategy.
"""

import asyncio

import redis
import redis.asyncio
from harness import *
from redis.cluster import LoadBalancingStrategy


async def main():
    strategy, counts = None if "--control" in sys.argv else LoadBalancingStrategy.ROUND_ROBIN, []
    client = await redis.asyncio.RedisCluster.from_url(url, load_balancing_strategy=strategy)
    for number in range(100):
        await client.set(f"own:{number}", 1)
    lab.ebb("maintenance", host, "--for", "0s")
    lab.ebb("wait", "db", "--timeout", "40s")
    await asyncio.sleep(3)
    redis.RedisCluster.from_url(url).set("neighbour", 1)
    await asyncio.gather(*(client.set(f"{{own}}:{number}", 1) for number in range(2)))
    for _ in range(10):
        await asyncio.sleep(1)
        counts.append(len([key async for key in client.scan_iter("scanned:*", 100)]))
    lab.figure = f"scans of 500 keys gave {counts}"
    lab.expect(set(counts) == {500}, "each scan has each key once")
    await client.aclose()


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1")
    lab.create(members=4, coordinators=3)
    url = lab.json("endpoint", "db")["url"]
    with redis.RedisCluster.from_url(url) as first:
        first.mset_nonatomic({f"scanned:{number}": 1 for number in range(500)})
        host = lab.until(lambda: next((name for name, row in lab.get("hosts").items() if row["clients"]), None), 10)
    lab.ebb("maintenance", host, "--for", "10m")
    lab.ebb("wait", "--hosts", host, "--timeout", "40s")
    asyncio.run(main())
