#!/usr/bin/env python3
"""The standbys in a client's map add nothing to its scans and counts, and each has all the keys of its slots if asked (docs/clients.md).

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
        owners = [client.nodes_manager.slots_cache[slot(f"k{number}")] for number in range(500)]
        wanted = sum(nodes is client.PRIMARIES or nodes in each for each in owners)
        lab.figure = f"{wanted} keys, {scanned} scanned, DBSIZE {size}"
        lab.expect(
            scanned == wanted and abs(size - wanted) <= 50 * (wanted / 500) ** 0.5, f"each key comes once: {lab.figure}"
        )
