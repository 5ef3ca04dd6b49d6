#!/usr/bin/env python3
"""docs/guarantees.md: "A pipeline keeps each key's order through any outage".

One redis-py RedisCluster with default settings is shared, as usual, by two asyncio tasks (or with --sync two threads). One
sends pipelines that SET each of 200 keys to rising numbers, and reads the keys afterwards. The other sends lone GETs.
The cluster shrinks and grows. There is no fault. After a pipeline that reported only OK, each key must have its last value.

--control leaves the changes of size out. --apart gives the lone GETs a client of their own.
"""

import asyncio
import sys
import threading
import time

import redis
from harness import Lab

KEYS, DEPTH = [f"key:{n}" for n in range(200)], 50
wrong, rounds, stop = [], [0], threading.Event()


def fill(pipeline):
    rounds[0] += 1
    for step in range(DEPTH):
        for key in KEYS:
            pipeline.set(key, f"{rounds[0]}.{step}")
    return pipeline


def judge(replies, values):
    assert all(reply is True for reply in replies)
    last = f"{rounds[0]}.{DEPTH - 1}".encode()
    if bad := [(key, value, last) for key, value in zip(KEYS, values) if value != last]:
        lab.say(f"every SET got OK, yet {len(bad)} keys have an earlier value; (key, value, last SET): {bad[:2]}")
        wrong.extend(bad)


async def tasks(url):
    client = redis.asyncio.RedisCluster.from_url(url)
    other = redis.asyncio.RedisCluster.from_url(url) if "--apart" in sys.argv else client

    async def lone(n=0):
        while not stop.is_set():
            await other.get(f"other:{(n := n + 1)}")

    async def pipelines():
        while not stop.is_set():
            replies = await fill(client.pipeline()).execute()
            judge(replies, await client.mget_nonatomic(KEYS))

    await asyncio.gather(pipelines(), *(lone(n << 32) for n in range(4)))


def threads(url):
    client = redis.RedisCluster.from_url(url)
    other = redis.RedisCluster.from_url(url) if "--apart" in sys.argv else client

    def lone(n=0):
        while not stop.is_set():
            other.get(f"other:{(n := n + 1)}")

    threading.Thread(target=lone, daemon=True).start()
    while not stop.is_set():
        replies = fill(client.pipeline()).execute()
        judge(replies, client.mget_nonatomic(KEYS))


with Lab() as lab:
    lab.ebb("up")
    lab.create(members=15)
    url = lab.json("endpoint", "db")["url"]
    user = threading.Thread(
        target=lambda: threads(url) if "--sync" in sys.argv else asyncio.run(tasks(url)), daemon=True
    )
    user.start()
    for members in [12, 9, 7, 5, 15, 12, 9, 7, 5]:
        time.sleep(2)
        if "--control" not in sys.argv and not wrong:
            lab.ebb("scale", "db", "--members", members, "--yes")
            lab.ebb("wait", "db", "--timeout", "40s")
            lab.say(f"{members} members")
            time.sleep(2)
    lab.expect(user.is_alive(), "the client got no error")
    stop.set(), user.join()
    lab.figure = f"{len(wrong)} keys were left with an earlier value, in {rounds[0]} pipelines"
    lab.expect(not wrong, "each key has the last value that its pipeline gave it")
