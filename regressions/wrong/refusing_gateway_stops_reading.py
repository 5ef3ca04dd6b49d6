#!/usr/bin/env python3
"""docs/clients.md: redis-py "is kept waiting for about 2 s at most, and what it has sent by then gets UNCERTAIN not run", so
each write takes effect once.

With no fault, a default redis-py client sends one pipeline on one hash tag: an INCR, GETDEL of 150 values of 1 MiB, and SET of
100 new ones. Commands may be refused. But the counter must not end as 2, and a GETDEL must not answer None for a key that it deleted.

It tries 3 times. --control has 100 GETDELs.
"""

import sys
import time

import redis
from harness import MIB, Lab

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    client = redis.RedisCluster.from_url(lab.json("endpoint", "db")["url"])
    keys, value = [f"{{a}}old:{n}" for n in range(100 if "--control" in sys.argv else 150)], b"x" * MIB
    for _ in range(3):
        client.delete("{a}counter")
        for key in keys:
            client.set(key, value)
        pipeline = client.pipeline().incr("{a}counter")
        for key in keys:
            pipeline.getdel(key)
        for n in range(100):
            pipeline.set(f"{{a}}new:{n}", value)
        began = time.monotonic()
        replies = pipeline.execute(raise_on_error=False)
        lab.say(
            f"it took {time.monotonic() - began:.1f} s, with {sum(isinstance(reply, Exception) for reply in replies)} errors"
        )
        lost, counter = replies[1 : 1 + len(keys)].count(None), int(client.get("{a}counter") or 0)
        lab.figure = f"one INCR gave {replies[0]} and left {counter}; {lost} of {len(keys)} GETDELs answered None; {client.exists(*keys)} of their keys are left"
        if not lab.expect(counter <= 1 and not lost, "each write took effect at most once"):
            break
