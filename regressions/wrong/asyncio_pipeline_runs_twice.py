#!/usr/bin/env python3
"""With default settings each write takes effect once (docs/clients.md), and requests past a connection's window wait.

Nothing fails, and every disk takes 100 ms to sync (left out with --fast-disks; raise $COUNT then). redis-py's
asyncio cluster client sends one pipeline, a bulk import of COUNT records under one hash tag
with an INCR of a new key first. The INCR must give 1, and no more. Needs the `redis` package.
With --control the same pipeline is sent by the blocking client, which times each small part of its send.
"""

import asyncio
import os
import sys
import time

import redis
import redis.asyncio
from harness import Lab, free_ports

COUNT, SIZE = int(os.environ.get("COUNT", "60000")), int(os.environ.get("SIZE", "500"))


def fill(pipeline):
    pipeline.incr("{import}:runs")
    for n in range(COUNT):
        pipeline.set(f"{{import}}:{n}", b"x" * SIZE)
    return pipeline


async def send(url):
    async with redis.asyncio.RedisCluster.from_url(url) as client:
        call = asyncio.create_task(fill(client.pipeline()).execute())
        while not call.done() and int(await client.get("{import}:runs") or 0) < 3:
            await asyncio.sleep(0.5)
        return call.result() if call.done() else call.cancel() and ["no answer yet"]


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1", "--ports", free_ports(30))
    lab.create(members=3, coordinators=3)
    if "--fast-disks" not in sys.argv:
        lab.ebb("chaos", "slow", *lab.members(), "--disk", "100ms")
    url, began = lab.json("endpoint", "db")["url"], time.monotonic()
    client = redis.RedisCluster.from_url(url)
    try:
        outcome = (fill(client.pipeline()).execute() if "--control" in sys.argv else asyncio.run(send(url)))[0]
    except redis.RedisError as error:
        outcome = repr(error)
    runs = int(client.get("{import}:runs") or 0)
    lab.figure = (
        f"after {time.monotonic() - began:.0f} s the caller got {outcome}, and the one INCR had run {runs} times"
    )
    lab.expect(runs <= 1, "the INCR took effect at most once")
