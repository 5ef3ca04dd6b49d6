#!/usr/bin/env python3
# Expected to fail
"""One abandoned pipeline costs its client about one pipeline's errors.

Default asyncio redis-py adds to 40 counters in a pipeline, again and again. After 14 s one such call is cancelled, as when a web request
ends early. The cluster is healthy. With --control the pipeline has 5 counters, and so under 512 bytes.
"""

import asyncio

import redis.asyncio
from harness import *


async def count(client):
    pipeline = client.pipeline(False)
    for number in range(5 if "--control" in sys.argv else 40):
        pipeline.incr(f"hits:{number}")
    return any(isinstance(reply, Exception) for reply in await pipeline.execute(False))


async def failures(client, seconds):
    began, times = time.monotonic(), []
    while (age := time.monotonic() - began) < seconds:
        times += [age] * await count(client)
        await asyncio.sleep(0.02)
    return times


async def main():
    client = redis.asyncio.Redis(host=seed.seed[0], port=seed.seed[1], username="proxy", password=seed.password)
    assert not await failures(client, 14)
    call = asyncio.create_task(count(client))
    for _ in range(10):
        await asyncio.sleep(0)
    assert call.cancel(), "the call had ended"
    return await failures(client, 18)


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    seed = Client(lab.json("endpoint", "db")["url"])
    times = asyncio.run(main())
    lab.figure = f"{len(times)} later pipelines failed, over {max(times, default=0):.1f} s"
    lab.expect(len(times) <= 2, "at most two later pipelines fail")
