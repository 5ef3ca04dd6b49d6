#!/usr/bin/env python3
"""A client that logs in as `proxy` "is never redirected" (docs/clients.md), and only a seal should cost it an error.

An idle default redis-py is at a gateway to which a maintenance once moved it. From 5 s after `ebb rebalance`, `proxy` clients at its address connect
to that gateway, as through a load balancer, and write once each. No host is retired or in maintenance. --control leaves the rebalance out.
"""

import redis
from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1")
    lab.create(members=4, coordinators=3)
    url, errors = lab.json("endpoint", "db")["url"], []
    with redis.RedisCluster.from_url(url) as first:
        first.set("key", 1)
        host = lab.until(lambda: next((name for name, row in lab.get("hosts").items() if row["clients"]), None), 10)
    lab.ebb("maintenance", host, "--for", "10m")
    lab.ebb("wait", "--hosts", host, "--timeout", "40s")
    idle = redis.RedisCluster.from_url(url)
    idle.set("key", 1)
    seed = Client(url)
    address, port, _ = seed.link(seed.seed).call("CLUSTER", "SLOTS")[0][2]
    lab.ebb("maintenance", host, "--for", "0s")
    lab.ebb("wait", "db", "--timeout", "40s")
    time.sleep(3)
    if "--control" not in sys.argv:
        lab.ebb("rebalance", "db")
        lab.ebb("wait", "db", "--timeout", "40s")
    time.sleep(5)
    for number in range(60):
        try:
            with redis.Redis(address.decode(), port, username="proxy", password=seed.password) as client:
                client.set(f"key:{number}", 1)
        except redis.RedisError as error:
            errors.append(str(error))
        time.sleep(0.5)
    lab.figure = f"{len(errors)} of 60 writes in 30 s failed: {set(errors)}"
    lab.expect(not errors, "each write runs")
