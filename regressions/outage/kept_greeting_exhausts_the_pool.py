#!/usr/bin/env python3
"""A new default asyncio redis-py client gets 2,500 GETs a second for one node, on a healthy cluster. None may fail.

--timeout instead connects once with socket_timeout=0.1. --control uses protocol=2, which sends no CLIENT MAINT_NOTIFICATIONS.
"""

import asyncio

import redis.asyncio
from harness import *

options = {"protocol": 2} if "--control" in sys.argv else {}
options |= {"socket_timeout": 0.1} if "--timeout" in sys.argv else {}


async def ask(url):
    client, seen, tasks = redis.asyncio.RedisCluster.from_url(url, **options), collections.Counter(), []

    async def one():
        try:
            await client.get("k")
            seen["ok"] += 1
        except Exception as error:
            seen[type(error).__name__] += 1

    await one()
    for _ in range(0 if "--timeout" in sys.argv else 200):
        tasks += [asyncio.create_task(one()) for _ in range(5)]
        await asyncio.sleep(0.002)
    await asyncio.gather(*tasks)
    await client.aclose()
    return dict(seen)


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    rounds = [asyncio.run(ask(lab.json("endpoint", "db")["url"])) for _ in range(3)]
    lab.figure = str(rounds)
    lab.expect(all(set(seen) == {"ok"} for seen in rounds), "no GET fails")
