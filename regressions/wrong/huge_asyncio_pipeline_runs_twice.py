#!/usr/bin/env python3
"""With default settings each write takes effect once, however long its pipeline is (docs/clients.md).

There is no fault. redis-py's asyncio client sends an INCR and then 4 GB of SETs in one pipeline, which takes longer than
the one timeout that it has for the send. The INCR may be refused, but must not count twice. With --control there are 40 MB.
"""

import asyncio
import sys

import redis
import redis.asyncio
from harness import MIB, Lab, free_ports

COUNT, VALUE = 40 if "--control" in sys.argv else 4000, b"x" * MIB


async def send(url):
    async with redis.asyncio.RedisCluster.from_url(url) as client:
        pipeline = client.pipeline().incr("{import}:runs")
        [pipeline.set("{import}:value", VALUE) for _ in range(COUNT)]
        try:
            return (await asyncio.wait_for(pipeline.execute(raise_on_error=False), 40))[0]
        except (redis.RedisError, TimeoutError) as error:
            return error


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1", "--ports", free_ports(30))
    lab.create(members=3, coordinators=3)
    url = lab.json("endpoint", "db")["url"]
    outcome = asyncio.run(send(url))
    runs = int(redis.RedisCluster.from_url(url).get("{import}:runs") or 0)
    lab.figure = f"the caller got {repr(outcome)[:60]}, and the one INCR had run {runs} times"
    lab.expect(runs == 1 if "--control" in sys.argv else runs <= 1, "the INCR took effect at most once")
