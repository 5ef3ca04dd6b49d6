#!/usr/bin/env python3
"""docs/guarantees.md: "A pipeline keeps each key's order through any outage", also when hosts are retired.

Two threads share one default redis-py RedisCluster. One sends pipelines that SET each of 200 keys to rising numbers, and
reads the keys afterwards. The other sends lone GETs. The hosts are retired and stay on. Each key must have its last value.

--control retires none. --tag gives the keys one hash tag, so that only one node sees the pipelines.
"""

import sys
import threading
import time

import redis
from harness import Lab

TAG = "{q}" * ("--tag" in sys.argv)
KEYS, DEPTH = [f"{TAG}key:{n}" for n in range(200)], 50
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


def threads(url):
    client = redis.RedisCluster.from_url(url)

    def lone(n=0):
        while not stop.is_set():
            client.get(f"other:{(n := n + 1)}")

    threading.Thread(target=lone, daemon=True).start()
    while not stop.is_set():
        replies = fill(client.pipeline()).execute()
        judge(replies, client.mget_nonatomic(KEYS))


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=2,b=2,c=2")
    lab.create(members=3, coordinators=3)
    url = lab.json("endpoint", "db")["url"]
    user = threading.Thread(target=threads, args=[url], daemon=True)
    user.start()
    lab.until(lambda: rounds[0] > 1, 60)
    for _ in range(0 if "--control" in sys.argv else 12):
        if wrong:
            break
        old = sorted({member["host"] for member in lab.members().values()})
        lab.ebb("retire", *old)
        lab.converges(60)
        time.sleep(4)
        lab.ebb("retire", "--undo", *old)
    lab.expect(user.is_alive(), "the client got no error")
    stop.set(), user.join()
    lab.figure = f"{len(wrong)} keys were left with an earlier value, in {rounds[0]} pipelines"
    lab.expect(not wrong, "each key has the last value that its pipeline gave it")
