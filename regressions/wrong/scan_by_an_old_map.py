#!/usr/bin/env python3
"""A scan of every node returns every key, or fails with an error, however old the client's map is.

The client connects to 3 members. The cluster grows to 12, and the first 3 are replaced. Needs the `redis` package.
With --control none is replaced.
"""

import sys
import time

import redis
from harness import Lab, free_ports

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=2,b=2,c=2", "--ports", free_ports(60))
    lab.create(members=3, coordinators=3)
    url = lab.json("endpoint", "db")["url"]
    client, keys = redis.RedisCluster.from_url(url), {b"key:%d" % n for n in range(1000)}
    pipe = client.pipeline()
    for key in keys:
        pipe.set(key, "v")
    pipe.execute()
    lab.ebb("scale", "db", "--members", 12)
    lab.converges(60, 12)
    if "--control" not in sys.argv:
        lab.ebb("replace", "db", "db-1", "db-2", "db-3")
        lab.converges(60, 12)
    time.sleep(5)
    try:
        found = len(keys & set(client.scan_iter(count=1000)))
    except redis.RedisError:
        found = None
    lab.figure = f"a scan by the first map gave {'an error' if found is None else found} of {len(keys)} keys"
    lab.expect(found in (None, len(keys)), "the scan has every key, or raises an error")
