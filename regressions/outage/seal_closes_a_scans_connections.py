#!/usr/bin/env python3
"""A scan of asyncio redis-py goes on at a sealed gateway while the host is on (docs/clients.md).

It takes turns among ten ports, and can't notice that one has closed its connection while its event loop is at other work.
"""

import asyncio

import redis.asyncio
from streams import *


async def scan():
    found = []
    async with redis.asyncio.RedisCluster.from_url(streams.url) as client:
        async for key in client.scan_iter(count=10):
            found.append(key.decode())
            if len(found) == 200:
                lab.ebb("maintenance", streams.host, "--for", "10m")
            if len(found) % 200 == 0:
                time.sleep(1.3)
    return found


with Lab() as lab:
    streams, keys = Streams(lab), sorted(f"k{number}" for number in range(1500))
    Client(streams.url).insist([("SET", key, 1) for key in keys], time.monotonic() + 20)
    lab.expect(sorted(asyncio.run(scan())) == keys, "each key comes once")
