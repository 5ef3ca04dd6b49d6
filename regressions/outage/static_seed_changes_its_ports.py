#!/usr/bin/env python3
"""redis-py with `dynamic_startup_nodes=False` keeps its nodes when it loads a map again, so a scan that is open then goes on."""

import asyncio

import redis.asyncio
from harness import *


async def scan_with_asyncio():
    async with redis.asyncio.RedisCluster.from_url(url, dynamic_startup_nodes=False) as client:
        scan = client.scan_iter(count=5)
        first = await anext(scan)
        await client.nodes_manager.initialize()
        return [first] + [key async for key in scan]


def scan_with_threads():
    client = redis.RedisCluster.from_url(url, dynamic_startup_nodes=False)
    scan = client.scan_iter(count=5)
    first = next(scan)
    client.nodes_manager.initialize()
    return [first, *scan]


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    url, keys = lab.json("endpoint", "db")["url"], sorted(b"k%d" % number for number in range(500))
    Client(url).insist([("SET", key.decode(), 1) for key in keys], time.monotonic() + 20)
    time.sleep(2)
    lab.expect(sorted(scan_with_threads()) == keys, "the blocking client scans each key once")
    lab.expect(sorted(asyncio.run(scan_with_asyncio())) == keys, "and so does the asyncio client")
