#!/usr/bin/env python3
"""A transaction with no `WATCH`, whose keys share a slot, runs on a healthy cluster (docs/clients.md, Commands).

Default redis-py's `WATCH` fails in a stall, and its connection goes back to the pool. Once the cluster has converged, an unrelated
caller sends a plain transaction. With --control a `GET` meets the stall instead.
"""

import redis
from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    seed = Client(lab.json("endpoint", "db")["url"])
    client = redis.Redis(*seed.seed, username="proxy", password=seed.password)
    client.get("balance")
    lab.ebb("chaos", "freeze", *lab.members())
    try:
        with client.pipeline() as pipeline:
            client.get("balance") if "--control" in sys.argv else pipeline.watch("balance")
    except redis.RedisError as error:
        lab.say(error)
    lab.ebb("chaos", "heal")
    lab.converges(30)
    try:
        outcome = client.pipeline().set("other", 1).execute()
    except redis.RedisError as error:
        outcome = f"{type(error).__name__}: {error}"
    lab.figure = f"the transaction got {outcome}"
    lab.expect(outcome == [True], "it runs")
