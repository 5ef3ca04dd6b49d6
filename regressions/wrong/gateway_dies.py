#!/usr/bin/env python3
"""A default client's write in ONCE takes effect once, even if its gateway dies.

Default redis-py clients raise new keys on slow disks, so that writes are under way when the gateways are killed.
Needs the `redis` package. With --control no gateway is killed.
"""

import itertools
import sys
import threading
import time

import redis
from harness import Lab, free_ports
from tokens import once

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1", "--ports", free_ports(30))
    lab.create(members=3, coordinators=3)
    lab.ebb("chaos", "slow", *lab.members(), "--disk", "50ms")
    url, stop, counts = lab.json("endpoint", "db")["url"], threading.Event(), []

    def caller(number):
        client = redis.RedisCluster.from_url(url)
        for n in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
            try:
                counts.append(client.execute_command(*once("INCR", f"{number}:{n}")))
            except (redis.RedisError, redis.exceptions.RedisClusterException):
                time.sleep(0.1)

    callers = [threading.Thread(target=caller, args=(n,), daemon=True) for n in range(8)]
    [one.start() for one in callers]
    for host in ["a-1", "b-1", "c-1"]:
        time.sleep(2)
        if "--control" not in sys.argv:
            lab.ebb("chaos", "kill", f"{host}/gateway")
    time.sleep(2)
    stop.set()
    [one.join() for one in callers]
    twice = sum(count != 1 for count in counts)
    lab.figure = f"{twice} of {len(counts)} INCRs took effect twice"
    lab.expect(counts and not twice, "no write took effect twice")
