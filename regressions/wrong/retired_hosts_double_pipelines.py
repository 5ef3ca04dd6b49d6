#!/usr/bin/env python3
"""retired_hosts_double_writes.py for redis-py's other ways to write: pipelines and transactions, blocking and with asyncio.

Each has a default client of its own, and raises 60 counters in each call. Every host is retired and then switched off.
Each INCR must give the next number. --control leaves the hosts on, and --twice names each key twice in a call.
"""

import asyncio

import redis
import redis.asyncio
from harness import *

counts, wrong, errors, last, stop = collections.Counter(), [], collections.Counter(), {}, threading.Event()


async def count(url, name, library, is_atomic):
    client = library.RedisCluster.from_url(url)
    keys = [f"{{{name}}}{n}" if is_atomic else f"{name}{n}" for n in range(60)] * (1 + ("--twice" in sys.argv))
    while not stop.is_set():
        pipeline = client.pipeline(transaction=is_atomic or None)
        [pipeline.incr(key) for key in keys]
        try:
            replies = pipeline.execute() if library is redis else await pipeline.execute()
        except Exception as error:
            errors[name, f"{error!r} {error}"[:200]] += 1
            continue
        for key, reply in zip(keys, replies, strict=True):
            wrong.extend([(key, counts[key] + 1, reply)] * (reply != counts[key] + 1))
            counts[key] = reply
        last[name] = time.monotonic()


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=2,b=2,c=2")
    lab.create(members=3, coordinators=3)
    old, url = sorted({member["host"] for member in lab.members().values()}), lab.json("endpoint", "db")["url"]
    ways = {
        f"{library.__name__}:{is_atomic}": (library, is_atomic)
        for library in [redis, redis.asyncio]
        for is_atomic in [False, True][: 1 + (redis.VERSION[0] >= 7)]
    }
    for name, way in ways.items():
        threading.Thread(target=asyncio.run, args=[count(url, name, *way)], daemon=True).start()
    lab.expect(lab.until(lambda: len(last) == len(ways), 20), "every client has begun")
    lab.ebb("retire", *old)
    lab.converges(60)
    time.sleep(3)
    if "--control" not in sys.argv:
        lab.ebb("chaos", "down", *old)
    time.sleep(10)
    stuck = [name for name in ways if time.monotonic() > last[name] + 3]
    stop.set()
    lab.figure = f"{counts.total()} INCRs, {len(wrong)} wrong {wrong[:3]}, stuck {stuck}, errors {dict(errors)}"
    lab.expect(not (wrong or stuck or errors), "the clients see nothing of it")
