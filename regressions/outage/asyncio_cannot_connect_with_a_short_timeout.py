#!/usr/bin/env python3
"""Asyncio redis-py with socket_timeout=0.07 must be able to read a key from a healthy cluster, in one of five tries.

--control uses protocol=2, whose greeting a gateway doesn't keep back.
"""

import asyncio

import redis.asyncio
from harness import *

options = {"protocol": 2} if "--control" in sys.argv else {}


async def ask(url):
    client = redis.asyncio.RedisCluster.from_url(url, socket_timeout=0.07, **options)
    try:
        await client.get("k")
        return "ok"
    except Exception as error:
        return type(error).__name__
    finally:
        await client.aclose()


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    tries = [asyncio.run(ask(lab.json("endpoint", "db")["url"])) for _ in range(5)]
    lab.figure = str(tries)
    lab.expect("ok" in tries, "a GET is answered")
