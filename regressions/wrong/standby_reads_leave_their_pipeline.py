#!/usr/bin/env python3
# Expected to fail
"""docs/guarantees.md: "no answer is stale", and "a pipeline keeps each key's order". Nothing excepts a client that reads from
replicas, and docs/clients.md says that READONLY is accepted and ignored.

On a healthy cluster, redis-py with a load balancing strategy sends the pipelines [SET, GET] and [GET, DEL], 300 of each.
--control leaves the strategy out. A refusal is fine.
"""

import redis
from redis.cluster import LoadBalancingStrategy
from streams import *

with Lab() as lab:
    streams, stale, lost = Streams(lab), 0, 0
    strategy = None if "--control" in sys.argv else LoadBalancingStrategy.ROUND_ROBIN
    try:
        client = redis.RedisCluster.from_url(streams.url, load_balancing_strategy=strategy)
        for key in map("key:{}".format, range(300)):
            client.set(key, "old")
            stale += client.pipeline().set(key, "new").get(key).execute() != [True, b"new"]
            lost += client.pipeline().get(key).execute_command("DEL", key).execute() != [b"new", 1]
    except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
        lab.say(f"refused: {error!r}")
    lab.figure = f"of 300 each, {stale} GETs missed the SET before them, and {lost} saw the DEL after them"
    lab.expect(not stale and not lost, "each GET ran at its place in its pipeline")
