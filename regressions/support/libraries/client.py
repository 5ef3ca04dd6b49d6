"""Answers the lines that wrong/every_library.py describes, with redis-py, its asyncio client or valkey-glide."""

import asyncio
import inspect
import sys
import urllib.parse

import glide
import redis
import redis.asyncio

KIND, URL = sys.argv[1:]


async def result(call):
    return await call if inspect.isawaitable(call) else call


async def redis_py():
    client = (redis.asyncio if KIND == "asyncio" else redis).RedisCluster.from_url(URL)

    async def scan(pattern):
        keys = client.scan_iter(match=pattern)
        return b" ".join([key async for key in keys] if KIND == "asyncio" else keys).decode()

    return {
        "incr": client.incr,
        "pay": lambda key: client.pipeline().set(key, "pending").set(key, "paid").execute(),
        "scan": scan,
        "count": lambda _: client.dbsize(target_nodes=client.PRIMARIES),
    }


async def valkey_glide():
    url = urllib.parse.urlparse(URL)
    glide.Logger.init(glide.LogLevel.OFF)
    seeds, login = [glide.NodeAddress(url.hostname, url.port)], glide.ServerCredentials(url.password)
    client = await glide.GlideClusterClient.create(glide.GlideClusterClientConfiguration(seeds, credentials=login))

    async def scan(pattern):
        cursor, found = glide.ClusterScanCursor(), []
        while not cursor.is_finished():
            cursor, keys = await client.scan(cursor, match=pattern)
            found += keys
        return b" ".join(found).decode()

    return {
        "incr": client.incr,
        "pay": lambda key: client.exec(glide.ClusterBatch(False).set(key, "pending").set(key, "paid"), True),
        "scan": scan,
        "count": lambda _: client.dbsize(),
    }


async def main():
    actions = await (valkey_glide() if KIND == "glide" else redis_py())
    while line := await asyncio.to_thread(sys.stdin.readline):
        action, word = line.split()
        try:
            print(await result(actions[action](word)), flush=True)
        except Exception as error:
            print(f"failed: {error!r}", flush=True)


asyncio.run(main())
