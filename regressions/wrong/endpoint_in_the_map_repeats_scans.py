#!/usr/bin/env python3
"""The standbys in a client's map add nothing to its scans and counts, and each is a whole replica if asked (docs/clients.md).

A default redis-py client scans and counts its primaries, and then each node of its map alone. --control asks only the primaries.
"""

import redis
from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    client = redis.RedisCluster.from_url(lab.json("endpoint", "db")["url"])
    for number in range(500):
        client.set(f"k{number}", 1)
    for nodes in [client.PRIMARIES] + client.get_nodes() * ("--control" not in sys.argv):
        scanned, size = len(list(client.scan_iter(target_nodes=nodes))), client.dbsize(target_nodes=nodes)
        lab.figure = f"500 keys, {scanned} scanned, DBSIZE {size}"
        lab.expect(scanned == 500 and 450 <= size <= 550, f"each key comes once: {lab.figure}")
