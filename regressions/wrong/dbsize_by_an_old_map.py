#!/usr/bin/env python3
"""The sum of `DBSIZE` over a client's primaries estimates the cluster's keys, also after the cluster has moved.

A default redis-py client writes 2,000 keys. Every host with a member is retired, while all gateways stay alive. The client reads
each key, and then counts. It must get within 10%. --control retires none.
"""

import redis
from harness import *

KEYS = [f"key:{n}" for n in range(2000)]

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=2,b=2,c=2")
    lab.create(members=3, coordinators=3)
    client = redis.RedisCluster.from_url(lab.json("endpoint", "db")["url"])
    client.mset_nonatomic(dict.fromkeys(KEYS, "v"))
    if "--control" not in sys.argv:
        lab.ebb("retire", *{member["host"] for member in lab.members().values()})
    lab.converges(60)
    time.sleep(5)
    read = sum(client.get(key) == b"v" for key in KEYS)
    count = client.dbsize(target_nodes=client.PRIMARIES)
    lab.figure = f"it reads {read} keys, and DBSIZE of all primaries is {count}"
    lab.expect(abs(count - len(KEYS)) <= len(KEYS) // 10, "the count is about right")
