#!/usr/bin/env python3
"""Counts the writes that run twice, and the errors, when an old asyncio client of redis-py is handed over.

On slow disks, 64 tasks share one default asyncio client of redis-py 5, and raise new keys, some in pipelines of 10. 15 times, the host that serves them is put
in maintenance, and stays on. $OLD_REDIS_PY names a folder with that version (`pip install --target FOLDER redis==5.2.1`).
With --control no host is. The figure also counts the errors of a short program that makes one equal write in each run.
The figures are in journal/stricter-refusals.md.
"""

import asyncio
import itertools

from streams import *

sys.path.insert(0, os.environ.get("OLD_REDIS_PY", ""))
import redis.asyncio

seen = collections.Counter()


async def increment(client, keys):
    if len(keys) == 1:
        return [await client.incr(keys[0])]
    pipeline = client.pipeline()
    [pipeline.incr(key) for key in keys]
    return await pipeline.execute(raise_on_error=False)


async def count(client, name, batch):
    for n in itertools.count():
        try:
            replies = await increment(client, [f"{name}:{n}:{it}" for it in range(batch)])
            seen.update("once" if it == 1 else "twice" if isinstance(it, int) else "error" for it in replies)
        except Exception as error:
            seen[str(error)[:30]] += 1
        await asyncio.sleep(random.random() / 10)


async def tasks():
    client = redis.asyncio.RedisCluster.from_url(streams.url)
    await client.initialize()
    await asyncio.gather(*(count(client, f"t{n}", 1 if n % 4 else 10) for n in range(64)))


async def short_program():
    async with redis.asyncio.RedisCluster.from_url(streams.url) as client:
        return isinstance((await asyncio.gather(client.incr("runs"), return_exceptions=True))[0], int)


with Lab() as lab:
    signal.alarm(240)
    streams = Streams(lab)
    lab.ebb("chaos", "slow", *lab.members(), "--disk", "20ms")
    runs = [asyncio.run(short_program()) for _ in range(10)]
    threading.Thread(target=asyncio.run, args=[tasks()], daemon=True).start()
    for _ in range(15):
        time.sleep(3)
        port = streams.ask("SLOTS")[0][2][1]
        host = next(host for host, it in streams.ports.items() if it == port)
        if "--control" not in sys.argv:
            lab.ebb("maintenance", host, "--for", "10m")
            time.sleep(5)
            lab.ebb("maintenance", host, "--for", "0s")
    lab.say(dict(seen))
    so_far = seen["once"]
    lab.expect(lab.until(lambda: seen["once"] > so_far, 10), "the client is still writing")
    errors = seen.total() - seen["once"] - seen["twice"]
    lab.figure = f"redis-py {redis.__version__}: {seen['twice']} of {seen.total()} INCRs ran twice, {errors} errors; {runs.count(False)} of 10 short programs failed"
    lab.expect(seen["once"] and not seen["twice"], "no write ran twice")
