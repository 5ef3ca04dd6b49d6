#!/usr/bin/env python3
"""With default settings a write takes effect once through a crash, as a gateway answers in time (docs/clients.md).

Tasks share one asyncio redis-py client, and each sends an INCR while two members of three are frozen. The event loop
stands still from before the gateway gives up until after the client's timeout, as it does when it parses a long pipeline.
An INCR may get an error, but must not count twice. With --control the loop doesn't stand still.
"""

import asyncio
import sys
import time

import redis.asyncio
from harness import Client, Lab, free_ports

KEYS = [f"count:{number}" for number in range(30)]


async def trial():
    async with redis.asyncio.RedisCluster.from_url(url) as client:
        await asyncio.gather(*(client.get(key) for key in KEYS))
        lab.ebb("chaos", "freeze", "db-2", "db-3")
        loop = asyncio.get_running_loop()
        loop.call_later(4, time.sleep, 0 if "--control" in sys.argv else 6 if "--long" in sys.argv else 1.6)
        replies = asyncio.gather(*(client.incr(key) for key in KEYS), return_exceptions=True)
        await asyncio.sleep(6)
        await asyncio.to_thread(lab.ebb, "chaos", "heal")
        return await replies


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1", "--ports", free_ports(30))
    lab.create(members=3, coordinators=3)
    url = lab.json("endpoint", "db")["url"]
    replies = asyncio.run(trial())
    lab.converges(40, 3)
    counts = Client(url, 30).insist([("GET", key) for key in KEYS], time.monotonic() + 20)
    twice = sum(int(count or 0) > 1 for count in counts)
    resent = sum(isinstance(reply, int) for reply in replies)
    lab.figure = f"{twice} of {len(KEYS)} INCRs counted twice, and {resent} were sent again"
    lab.expect(not twice and not resent, "each INCR got the gateway's error, and none took effect twice")
