"""python.py blocking|asyncio|glide[/nameless|/resp2] URL NAME WAYS SEED SCANNED: a busy client for hand_overs.py."""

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

setup, url, name, ways, seed, scanned = sys.argv[1:]
kind, _, variant = setup.partition("/")
SIZES = {"idle": 1, "lone": 1, "pipeline": 200, "transaction": 10, "scan": 0, "burst": 4, "once": 4}


def sizes(keys):
    return [len(set(keys)), len(keys)]


def once(key):
    return ["ONCE", key, os.urandom(8).hex(), "INCR", key]


def has_fall(keys, replies):
    """A call that failed may or may not have counted, but the others on its key must still rise."""
    counts = collections.defaultdict(list)
    for key, reply in zip(keys, replies):
        counts[key] += [reply] * isinstance(reply, int)
    return any(earlier >= later for each in counts.values() for earlier, later in itertools.pairwise(each))


async def settled(value):
    return value if kind == "blocking" else await value


class RedisPy:
    async def connect(self):
        options = {"": {}, "nameless": {"driver_info": None}, "resp2": {"protocol": 2}}[variant]
        self.client = await settled(
            (redis if kind == "blocking" else redis.asyncio).RedisCluster.from_url(url, **options)
        )

    async def count(self, way, keys):
        if len(keys) == 1:
            return [await settled(self.client.incr(keys[0]))]
        pipeline = self.client.pipeline(transaction=way == "transaction" or None)
        for key in keys:
            pipeline.execute_command(*once(key)) if way == "once" else pipeline.incr(key)
        return await settled(pipeline.execute(raise_on_error=False))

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
            batch.custom_command(once(key)) if way == "once" else batch.incr(key)
        return await self.client.exec(batch, False)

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
            while os.path.exists(os.environ.get("REST", "")):
                await asyncio.sleep(0.05)
            spread, got = 1 if way in ("burst", "once") else 8, []
            prefix = f"{{{name}:{worker}}}" if way == "transaction" else f"{name}:{worker}"
            keys, wanted = [f"{prefix}:{era}:{choices.randrange(spread)}" for _ in range(SIZES[way])], []
            for key in keys:
                calls[key] += 1
                wanted.append(calls[key])
            try:
                got = await client.count(way, keys) if keys else sizes(await client.scan())
                for reply in got:
                    if isinstance(reply, Exception):
                        raise reply
            except Exception as error:
                report(
                    worker=worker,
                    error=f"{type(error).__name__}: {error}"[:200],
                    fell=has_fall(keys, got or []),
                    calls=calls,
                )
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
