#!/usr/bin/env python3
"""On a healthy cluster, a scan of every node by a current map gives each key once, also with a hash tag for its pattern.

The cluster grows from 5 members to 8. Then a new redis-py client scans for 20 tags. --control leaves the growth out.
"""

import sys
import time

import redis
from harness import Lab

with Lab() as lab:
    lab.ebb("up")
    lab.create(members=5)
    url, tags = lab.json("endpoint", "db")["url"], [f"{{user:{number}}}" for number in range(20)]
    redis.RedisCluster.from_url(url).mset_nonatomic(dict.fromkeys(tags, "v"))
    if "--control" not in sys.argv:
        lab.scale(8)
        lab.converges(60, 8)
    time.sleep(3)
    client = redis.RedisCluster.from_url(url)
    counts = [len(list(client.scan_iter(match=tag + "*"))) for tag in tags]
    lab.figure = f"the one key of each tag came {counts} times"
    lab.expect(set(counts) == {1}, "each key comes once")
