#!/usr/bin/env python3
"""The manual says that "a pipeline keeps each key's order" (docs/guarantees.md).

On a healthy cluster, redis-py with a load balancing strategy reads keys of slot 0. It then sends the pipelines [SET, GET] and [GET, DEL], 100 of each.
With --control the keys are in another slot. A refusal is fine.
"""

import redis
from harness import *
from redis.cluster import LoadBalancingStrategy

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    url, stale, lost, refused = lab.json("endpoint", "db")["url"], 0, 0, 0
    tag = next(tag for tag in map(str, range(1 << 20)) if slot(tag) == ("--control" in sys.argv))
    client = redis.RedisCluster.from_url(url, load_balancing_strategy=LoadBalancingStrategy.ROUND_ROBIN_REPLICAS)
    for key in (f"{{{tag}}}:{number}" for number in range(100)):
        try:
            client.get(key)
            stale += client.pipeline().set(key, "new").get(key).execute() != [True, b"new"]
            lost += client.pipeline().get(key).execute_command("DEL", key).execute() != [b"new", 1]
        except redis.ResponseError:
            refused += 1
    lab.figure = f"of 100 each, {stale} GETs missed the SET before them, {lost} saw the DEL after them, and {refused} were refused"
    lab.expect(not stale and not lost, "each GET ran at its place in its pipeline")
