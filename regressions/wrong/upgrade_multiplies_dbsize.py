#!/usr/bin/env python3
# Expected to fail: the bug is open.
"""The sum of `DBSIZE` over a client's primaries estimates the cluster's keys, also by a map from before an upgrade.

A redis-py client of the build in EBB_OLD writes 2,000 keys, and is idle through `ebb down` and `ebb up` with the new build. It must
then count within 10%. With --control it connects anew.
"""

import harness
import redis
from harness import *

NEW, KEYS = harness.EBB, [f"key:{n}" for n in range(2000)]

with Lab() as lab:
    harness.EBB = os.environ["EBB_OLD"]
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    url = lab.json("endpoint", "db")["url"]
    client = redis.RedisCluster.from_url(url)
    client.mset_nonatomic(dict.fromkeys(KEYS, "v"))
    lab.ebb("down")
    harness.EBB = NEW
    lab.ebb("up")
    lab.converges(30)
    time.sleep(3)
    if "--control" in sys.argv:
        client = redis.RedisCluster.from_url(url)
    count = client.dbsize(target_nodes=client.PRIMARIES)
    lab.figure = f"DBSIZE of all primaries is {count}, and a scan gives {len(list(client.scan_iter(count=1000)))}"
    lab.expect(abs(count - len(KEYS)) <= len(KEYS) // 10, "the count is about right")
