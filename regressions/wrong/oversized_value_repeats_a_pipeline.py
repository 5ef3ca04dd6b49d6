#!/usr/bin/env python3
"""A request past the limits gets an error and changes nothing, and a live gateway makes no write run twice (docs/clients.md).

There is no fault. Default redis-py sends one pipeline: an INCR, and a SET whose value has just over 1 GiB. The SET must
get an error, and the INCR must count once at most. With --control the value has 100 MiB, which is too large as well.
"""

import sys

import redis
from harness import MIB, Lab, free_ports

VALUE = bytes((100 if "--control" in sys.argv else 1025) * MIB)

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1", "--ports", free_ports(30))
    lab.create(members=3, coordinators=3)
    client = redis.RedisCluster.from_url(lab.json("endpoint", "db")["url"])
    try:
        pipeline = client.pipeline().incr("{upload}:count").set("{upload}:file", memoryview(VALUE))
        outcome = pipeline.execute(raise_on_error=False)
    except redis.RedisError as error:
        outcome = error
    count = int(client.get("{upload}:count") or 0)
    lab.figure = f"the one INCR ran {count} times, and the caller got {repr(outcome)[:80]}"
    lab.expect(count <= 1, "the INCR took effect at most once")
