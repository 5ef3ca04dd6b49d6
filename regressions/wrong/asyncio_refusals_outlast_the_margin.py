#!/usr/bin/env python3
"""A write in ONCE takes effect once through a stall, though a default client misses its answer (docs/clients.md).

No gateway dies or freezes, no link is slow, and the caller never blocks its event loop. Tasks share one asyncio redis-py
client. One sends a pipeline of 30,000 SETs, and the others one INCR each, while three zones of five are frozen for 8 s.
An INCR may get an error, but must not count twice. With --control the pipeline has 30 SETs.
The client may have as many connections to its one gateway as it would by default have to 15.
"""

import asyncio
import sys
import threading
import time

import redis.asyncio
from harness import Client, Lab, free_ports
from tokens import once

ROWS, TASKS = 30 if "--control" in sys.argv else 30_000, 300


async def count(client, key, delay):
    await asyncio.sleep(delay)
    return await client.execute_command(*once("INCR", key))


async def watch(lags):
    while True:
        wall, cpu = time.monotonic(), time.process_time()
        await asyncio.sleep(0.01)
        lags.append((time.monotonic() - wall, time.process_time() - cpu))


async def trial(turn, keys):
    async with redis.asyncio.RedisCluster.from_url(url, max_connections=1500) as client:
        await asyncio.gather(*(client.get(key) for key in keys))
        pipeline, lags = client.pipeline(), []
        [pipeline.set(f"row:{turn}:{row}", "v") for row in range(ROWS)]
        lab.ebb("chaos", "freeze", *frozen)
        healer = threading.Timer(8, lab.ebb, ("chaos", "heal"))
        healer.start()
        watcher = asyncio.create_task(watch(lags))
        counters = [count(client, key, 2 * number / TASKS) for number, key in enumerate(keys)]
        replies = await asyncio.gather(*counters, pipeline.execute(), return_exceptions=True)
        watcher.cancel()
        healer.join()
        lab.say("the loop's longest turn took {:.2f} s, and {:.2f} s of processor time".format(*max(lags)))
        return replies


with Lab() as lab:
    lab.ebb("up", "--ports", free_ports(60))
    lab.create(members=15)
    url = lab.json("endpoint", "db")["url"]
    frozen = [name for name, member in lab.members().items() if member["zone"] in "abc"]
    for turn in range(9):
        keys = [f"count:{turn}:{number}" for number in range(TASKS)]
        replies = asyncio.run(trial(turn, keys))
        lab.converges(40)
        counts = Client(url, 30).insist([("GET", key) for key in keys], time.monotonic() + 20)
        twice = [reply for reply, seen in zip(replies, counts) if int(seen or 0) > 1]
        if twice:
            break
    lab.figure = f"in stall {turn + 1}, {len(twice)} of {TASKS} INCRs counted twice, and their callers got {twice[:5]}"
    lab.expect(not twice, "no write took effect twice")
