#!/usr/bin/env python3
"""A default redis-py client with one thread, which was idle when a hand-over began, keeps its next pipeline's order.

It handles a notice when it takes a connection, which is after it has routed the first command and before the others.
Each of 24 processes wakes at another moment, before or after the seal, and SETs 100 keys to 1 and then to 2.
With --scan, a neighbour at their address has just begun a scan, which keeps their connections open.
"""

import multiprocessing

import redis
from harness import *

CLIENTS, GAP = 24, 0.25


def wake(number):
    client, keys = redis.RedisCluster.from_url(url), [f"{number}:{n}" for n in range(100)]
    client.mset_nonatomic(dict.fromkeys(keys, 0))
    seen.put("ready")
    go.wait()
    time.sleep(1 + number * GAP)
    pipeline = client.pipeline()
    for value in (1, 2):
        for key in keys:
            pipeline.set(key, value)
    try:
        is_right = all(pipeline.execute()) and set(client.mget_nonatomic(keys)) == {b"2"}
        seen.put((number, None if is_right else "reordered"))
    except redis.RedisError as error:
        seen.put((number, repr(error)))


with Lab() as lab:
    lab.ebb("up")
    lab.create(members=5)
    url = lab.json("endpoint", "db")["url"]
    forks = multiprocessing.get_context("fork")
    go, seen = forks.Event(), forks.Queue()
    for number in range(CLIENTS):
        forks.Process(target=wake, args=[number], daemon=True).start()
    lab.expect([seen.get(timeout=60) for _ in range(CLIENTS)] == ["ready"] * CLIENTS, "all have begun")
    lab.expect(lab.until(lambda: any(host["clients"] for host in lab.get("hosts").values()), 20), "they are counted")
    host = max(lab.get("hosts").values(), key=lambda host: host["clients"] or 0)["name"]
    if "--scan" in sys.argv:
        neighbour = redis.RedisCluster.from_url(url)
        neighbour.scan(count=1)
    lab.ebb("maintenance", host, "--for", "10m")
    go.set()
    failures = {number: how for number, how in sorted(seen.get(timeout=60) for _ in range(CLIENTS)) if how}
    lab.figure = f"{len(failures)} of {CLIENTS} pipelines went wrong: {failures}"
    lab.expect(not failures, "each keeps its order, with no error")
