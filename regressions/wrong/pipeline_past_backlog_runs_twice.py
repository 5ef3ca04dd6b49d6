#!/usr/bin/env python3
"""With default settings each write takes effect once (docs/clients.md).

There is no fault. Default blocking redis-py sends one pipeline under one hash tag: an INCR of a new key, then 100 GETs of a
value of 1 MiB, then 100 SETs of 1 MiB. Needs the `redis` package. With --control there are 40 of each.
"""

import sys
import threading
import time

import redis
from harness import Lab, free_ports

COUNT, VALUE = 40 if "--control" in sys.argv else 100, b"x" * (1 << 20)

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1", "--ports", free_ports(30))
    lab.create(members=3, coordinators=3)
    url, outcome = lab.json("endpoint", "db")["url"], ["no answer yet"]
    client = redis.RedisCluster.from_url(url)
    client.set("{job}:in", VALUE)

    def send():
        pipeline = redis.RedisCluster.from_url(url).pipeline().incr("{job}:runs")
        [pipeline.get("{job}:in") for _ in range(COUNT)], [pipeline.set("{job}:out", VALUE) for _ in range(COUNT)]
        try:
            outcome[0] = pipeline.execute()[0]
        except redis.RedisError as error:
            outcome[0] = str(error)[-60:]

    (sender := threading.Thread(target=send, daemon=True)).start()
    sender.join(30)
    runs = int(client.get("{job}:runs") or 0)
    lab.figure = f"the caller got {outcome[0]!r}, and the one INCR had run {runs} times"
    lab.expect(runs <= 1, "the INCR took effect at most once")
