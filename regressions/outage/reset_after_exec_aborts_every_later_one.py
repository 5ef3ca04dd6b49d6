#!/usr/bin/env python3
"""With no fault and no other writer, a watched transaction runs (docs/clients.md, Watch).

A program connects for each job, runs WATCH, MULTI, INCR and EXEC, reads every reply, and closes with SO_LINGER 0, as Jedis always does.
Only its first job closes so here, and the later ones close in good order. With --control the first does too.
"""

import struct

import redis
from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    seed, outcomes = Client(lab.json("endpoint", "db")["url"]), collections.Counter()
    for job in range(20):
        client = redis.Redis(*seed.seed, username="proxy", password=seed.password)
        with client.pipeline() as pipeline:
            pipeline.watch("stock")
            if job == 0 and "--control" not in sys.argv:
                pipeline.connection._sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            pipeline.multi()
            try:
                outcomes["ran"] += len(pipeline.incr("stock").execute())
            except redis.RedisError as error:
                outcomes[type(error).__name__] += 1
        client.close()
        time.sleep(1)
    lab.figure = f"the jobs got {dict(outcomes)}"
    lab.expect(outcomes["ran"] == 20, "every job runs")
