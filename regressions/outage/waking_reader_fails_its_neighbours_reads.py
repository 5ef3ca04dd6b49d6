#!/usr/bin/env python3
"""In a hand-over, busy default redis-py clients only "pause for a second or two" (docs/clients.md).

One keeps reading a key that nobody writes, in pipelines. After its host is sealed, an idle asyncio client
at its address reads that key once. With --control it reads another.
"""

import asyncio

import redis.asyncio
from harness import *


def read():
    client = redis.RedisCluster.from_url(url)
    while not stop.wait(0.002):
        try:
            client.pipeline().get("flags").get("{flags}:more").execute()
        except redis.ResponseError as error:
            errors[str(error)[-35:]] += 1
            times.append(time.monotonic())


async def main():
    sleeper, key = redis.asyncio.RedisCluster.from_url(url), "other" if "--control" in sys.argv else "flags"
    await sleeper.get(key)
    await asyncio.sleep(4)
    host = max(lab.get("hosts").values(), key=lambda it: it["clients"] or 0)["name"]
    lab.ebb("maintenance", host, "--for", "10m")
    lab.ebb("wait", "--hosts", host, "--timeout", "40s")
    await asyncio.sleep(3)
    lab.expect(not errors, "the hand-over fails no read")
    lab.say(f"the idle client got {(await asyncio.gather(sleeper.get(key), return_exceptions=True))[0]}")
    await asyncio.sleep(12)


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1")
    lab.create(members=4, coordinators=3)
    url, stop, errors, times = lab.json("endpoint", "db")["url"], threading.Event(), collections.Counter(), []
    threading.Thread(target=read, daemon=True).start()
    asyncio.run(main())
    stop.set()
    lab.figure = f"the busy client failed for {times[-1] - times[0] if times else 0:.1f} s: {dict(errors)}"
    lab.expect(not errors, "each of its reads is answered")
