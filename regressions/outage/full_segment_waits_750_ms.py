#!/usr/bin/env python3
# Expected to fail: the bug is open.
"""On a path with an MTU of 1500, a default asyncio redis-py client sends lone SETs of 1,448 bytes, which is one full segment.
The cluster is healthy, so they must be quick, and a client with socket_timeout=0.5 must be able to write that value.

--control makes the value one byte longer. Needs a network namespace of its own.
"""

import asyncio

import redis.asyncio
from harness import *

VALUE = b"x" * (1419 + ("--control" in sys.argv))


async def write(url, **options):
    client = redis.asyncio.RedisCluster.from_url(url, **options)
    await client.delete("k")
    took = []
    try:
        for _ in range(5):
            began = time.monotonic()
            await client.set("k", VALUE)
            took.append(time.monotonic() - began)
        return round(min(took), 3)
    except Exception as error:
        return f"{type(error).__name__} after {time.monotonic() - began:.1f} s, stored: {await client.exists('k')}"
    finally:
        await client.aclose()


with Lab() as lab:
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    url = lab.json("endpoint", "db")["url"]
    default, hasty = asyncio.run(write(url)), asyncio.run(write(url, socket_timeout=0.5))
    lab.figure = f"fastest SET by default: {default}; with socket_timeout=0.5: {hasty}"
    lab.expect(all(isinstance(it, float) and it < 0.4 for it in [default, hasty]), "the SETs are quick")
