#!/usr/bin/env python3
"""A gateway answers before the library's default timeout, also if that gives no name (docs/clients.md).

Every member freezes for 8 s. Meanwhile redis-py's blocking and asyncio clients, with `driver_info=None`, each send one INCR.
No counter may end above 1. --control leaves the freeze out, and --resp2 sets `protocol=2` too.
"""

import asyncio
import contextlib
import sys
import threading
import time

import redis
import redis.asyncio
from harness import Lab, free_ports

KINDS = [(kind, 2 if "--resp2" in sys.argv else 3) for kind in ["blocking", "asyncio"]]


async def increment(url, kind, protocol):
    client = (redis.asyncio if kind == "asyncio" else redis).RedisCluster.from_url(
        url, driver_info=None, protocol=protocol
    )
    for call in [client.get, client.incr]:
        with contextlib.suppress(redis.RedisError):
            reply = call(f"{kind}{protocol}")
            if kind == "asyncio":
                await reply
        if call == client.get:
            meeting.wait()
            meeting.wait()


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1", "--ports", free_ports(30))
    lab.create(members=3, coordinators=3)
    url, meeting = lab.json("endpoint", "db")["url"], threading.Barrier(len(KINDS) + 1, timeout=30)
    users = [threading.Thread(target=asyncio.run, args=[increment(url, *kind)]) for kind in KINDS]
    [user.start() for user in users]
    meeting.wait()
    if "--control" not in sys.argv:
        lab.ebb("chaos", "freeze", *lab.members())
    meeting.wait()
    began = time.monotonic()
    [user.join(max(0, began + 8 - time.monotonic())) for user in users]
    waiting = sum(user.is_alive() for user in users)
    lab.ebb("chaos", "heal")
    [user.join() for user in users]
    lab.converges(40)
    counts = [int(redis.RedisCluster.from_url(url).get(f"{kind}{protocol}") or 0) for kind, protocol in KINDS]
    lab.figure = f"{waiting} clients had no answer after 8 s, and the counters are {counts}"
    lab.expect(not waiting and max(counts) <= 1, "each is answered in time, and counts at most once")
