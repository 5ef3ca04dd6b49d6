"""python.py blocking|asyncio|glide URL NAME WAYS SEED SCANNED: a busy client for hand_overs.py."""

import asyncio
import collections
import itertools
import json
import os
import random
import sys
import threading
import time
import urllib.parse

import redis
import redis.asyncio

kind, url, name, ways, seed, scanned = sys.argv[1:]
SIZES = {"idle": 1, "lone": 1, "pipeline": 200, "transaction": 10, "scan": 0}


def sizes(keys):
    return [len(set(keys)), len(keys)]


async def settled(value):
    return value if kind == "blocking" else await value


class RedisPy:
    async def connect(self):
        self.client = await settled((redis if kind == "blocking" else redis.asyncio).RedisCluster.from_url(url))

    async def count(self, way, keys):
        if len(keys) == 1:
            return [await settled(self.client.incr(keys[0]))]
        pipeline = self.client.pipeline(transaction=way == "transaction" or None)
        for key in keys:
            pipeline.incr(key)
        return await settled(pipeline.execute())

    async def scan(self):
        keys = self.client.scan_iter("scanned:*", 50)
        return list(keys) if kind == "blocking" else [key async for key in keys]


class Glide:
    async def connect(self):
        import glide

        glide.Logger.init(glide.LogLevel.OFF)
        parts = urllib.parse.urlparse(url)
        addresses, login = [glide.NodeAddress(parts.hostname, parts.port)], glide.ServerCredentials(parts.password)
        settings = glide.GlideClusterClientConfiguration(addresses, credentials=login, use_tls=parts.scheme == "rediss")
        self.glide, self.client = glide, await glide.GlideClusterClient.create(settings)

    async def count(self, way, keys):
        if len(keys) == 1:
            return [await self.client.incr(keys[0])]
        batch = self.glide.ClusterBatch(way == "transaction")
        for key in keys:
            batch.incr(key)
        return await self.client.exec(batch, True)

    async def scan(self):
        cursor, keys = self.glide.ClusterScanCursor(), []
        while not cursor.is_finished():
            cursor, page = await self.client.scan(cursor, match="scanned:*", count=50)
            keys += page
        return keys


def report(**fields):
    os.write(1, json.dumps(fields).encode() + b"\n")


async def work(client, way, worker):
    """Each INCR must give the next number. After one that doesn't, it goes on with new keys."""
    choices, reported = random.Random(f"{seed} {worker}"), 0
    for era in itertools.count():
        calls = collections.Counter()
        while True:
            await asyncio.sleep(choices.random() * (0.02 if way == "lone" else 0.2))
            prefix = f"{{{name}:{worker}}}" if way == "transaction" else f"{name}:{worker}"
            keys, wanted = [f"{prefix}:{era}:{choices.randrange(8)}" for _ in range(SIZES[way])], []
            for key in keys:
                calls[key] += 1
                wanted.append(calls[key])
            try:
                got = await client.count(way, keys) if keys else sizes(await client.scan())
            except Exception as error:
                report(worker=worker, error=f"{type(error).__name__}: {error}"[:200], calls=calls)
                break
            if got != (wanted or [int(scanned)] * 2):
                report(worker=worker, got=got[:8], wanted=wanted[:8], calls=calls)
                break
            if time.monotonic() > reported + 0.2:
                reported = time.monotonic()
                report(worker=worker)
            await asyncio.sleep(10 * (way == "idle"))


async def main():
    client = Glide() if kind == "glide" else RedisPy()
    await client.connect()
    workers = [work(client, way, f"{way}.{n}") for n, way in enumerate(ways.split(",")) if way in SIZES]
    if kind == "blocking":
        for worker in workers:
            threading.Thread(target=asyncio.run, args=[worker]).start()
        await asyncio.Event().wait()
    await asyncio.gather(*workers)


asyncio.run(main())
