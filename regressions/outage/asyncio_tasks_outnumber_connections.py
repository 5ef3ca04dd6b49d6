#!/usr/bin/env python3
"""A default asyncio redis-py client can have 300 requests under way on a cluster of 15, as it could with 735e710f.

It allows 100 connections to a node, and is shown only one. With --control it has max_connections=1000.
"""

import asyncio

import redis.asyncio
from harness import *


async def read(url):
    async with redis.asyncio.RedisCluster.from_url(url) as client:
        return await asyncio.gather(*(client.get(f"key:{n}") for n in range(300)), return_exceptions=True)


with Lab() as lab:
    lab.ebb("up")
    lab.create(members=15)
    options = "?max_connections=1000" if "--control" in sys.argv else ""
    errors = list(filter(None, asyncio.run(read(lab.json("endpoint", "db")["url"] + options))))
    lab.figure = f"{len(errors)} of 300 reads failed"
    lab.expect(not errors, f"every read is answered {errors[:1] or ''}")
