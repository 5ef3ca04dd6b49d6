#!/usr/bin/env python3
"""C14: "One node of every map answers for the whole cluster and the others return nothing ... each key comes once."

A default redis-py client scans every node of its map, and sums DBSIZE over them. --control asks only the primaries.
"""

import redis
from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    client = redis.RedisCluster.from_url(lab.json("endpoint", "db")["url"])
    for number in range(500):
        client.set(f"k{number}", 1)
    nodes = client.PRIMARIES if "--control" in sys.argv else client.ALL_NODES
    scanned, size = len(list(client.scan_iter(target_nodes=nodes))), client.dbsize(target_nodes=nodes)
    lab.figure = f"500 keys, {scanned} scanned, DBSIZE {size}"
    lab.expect(scanned == 500 and size <= 550, "each key comes once")
