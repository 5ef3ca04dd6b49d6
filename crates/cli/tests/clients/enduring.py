"""Answers the lines that enduring.rs describes, with redis-py's blocking or asyncio client."""

import asyncio
import os
import sys
from typing import Any

import redis
import redis.asyncio

is_async = sys.argv[1] == "asyncio"
loop = asyncio.new_event_loop()
client: Any = (redis.asyncio if is_async else redis).RedisCluster.from_url(
    os.environ["EBB_URL"]
)


async def scan() -> list[bytes]:
    keys = client.scan_iter(match="kept:*", count=100)
    return [key async for key in keys] if is_async else list(keys)


async def increment(count: int, keys: list[str]) -> list[object]:
    pipeline = client.pipeline()
    for place in range(count):
        key = keys[place % len(keys)]
        pipeline.incr(key).set(f"{key}:padding", "x" * 1000)
    replies = pipeline.execute(raise_on_error=False)
    return list(await replies if is_async else replies)[::2]


for line in sys.stdin:
    words = line.split()
    try:
        if words == ["scan"]:
            print(len(set(loop.run_until_complete(scan()))), flush=True)
        else:
            replies = loop.run_until_complete(increment(int(words[0]), words[1:]))
            print(*(str(reply)[:17] for reply in replies), sep=",", flush=True)
    except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
        print(f"failed: {error!r}", flush=True)
