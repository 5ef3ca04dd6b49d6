#!/usr/bin/env python3
"""Each write takes effect once while every gateway lives (docs/clients.md), also when a host is retired.

32 tasks share one default redis.asyncio.RedisCluster, and each sends lone INCRs of its own keys. One host at a time is retired,
and stays on. Each INCR must give the next number. Put redis-py 5 to 8.1 on $PYTHONPATH.
--control retires none, --threads uses the blocking client, and --pipelines sends 20 different keys in a call.
"""

import asyncio

import redis
import redis.asyncio
from harness import *

counts, wrong, errors, stop = collections.Counter(), [], collections.Counter(), threading.Event()
BATCH = 20 if "--pipelines" in sys.argv else 1


async def count(client, name):
    async def done(call):
        return call if "--threads" in sys.argv else await call

    while not stop.is_set():
        keys = [f"{name}:{n}" for n in random.sample(range(50), BATCH)]
        try:
            if BATCH == 1:
                replies = [await done(client.incr(keys[0]))]
            else:
                pipeline = client.pipeline()
                [pipeline.incr(key) for key in keys]
                replies = await done(pipeline.execute())
        except Exception as error:
            errors[repr(error)[:90]] += 1
            name += "x"  # Its counts are unknown now.
            continue
        for key, reply in zip(keys, replies, strict=True):
            wrong.extend([(key, counts[key] + 1, reply)] * (reply != counts[key] + 1))
            counts[key] = reply


async def tasks(url):
    client = redis.asyncio.RedisCluster.from_url(url)
    await client.initialize()
    await asyncio.gather(*(count(client, f"t{n}") for n in range(32)))


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=2,b=2,c=2")
    lab.create(members=3, coordinators=3)
    url = lab.json("endpoint", "db")["url"]
    if "--threads" in sys.argv:
        client = redis.RedisCluster.from_url(url)
        jobs = [count(client, f"t{n}") for n in range(16)]
    else:
        jobs = [tasks(url)]
    for job in jobs:
        threading.Thread(target=asyncio.run, args=[job], daemon=True).start()
    lab.expect(lab.until(lambda: len(counts) > 100, 20), "the client has begun")
    for host in sorted({member["host"] for member in lab.members().values()}):
        if "--control" not in sys.argv:
            lab.ebb("retire", host)
        lab.converges(60)
        time.sleep(3)
    stop.set(), time.sleep(1)
    lab.figure = f"redis-py {redis.__version__}: {counts.total()} INCRs, {len(wrong)} wrong (key, due, got) {wrong[:3]}, errors {dict(errors)}"
    lab.expect(not (wrong or errors), "the client sees nothing of it")
