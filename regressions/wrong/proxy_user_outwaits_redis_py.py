#!/usr/bin/env python3
"""A default client's write takes effect once through a crash, since "a gateway answers before your library's default
timeout" (docs/clients.md). That must hold for the plain redis-py client, logged in as `proxy` as the manual says.

Six callers raise new keys while one zone of three is down for 8 s. No gateway dies. Needs the `redis` package.
With --control the same library logs in as a cluster client. With --members all the members crash instead of one zone.
"""

import sys
import threading
import time
import urllib.parse

import redis
from harness import Lab, free_ports

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1", "--ports", free_ports(30))
    lab.create(members=3, coordinators=3)
    url = lab.json("endpoint", "db")["url"]
    at, stop, calls, errors, wrong = urllib.parse.urlparse(url), threading.Event(), [], [], []

    def caller(number):
        client = (
            redis.RedisCluster.from_url(url)
            if "--control" in sys.argv
            else redis.Redis(host=at.hostname, port=at.port, username="proxy", password=at.password)
        )
        for n in range(10**9):
            if stop.is_set():
                return
            try:
                if (count := client.incr(key := f"{number}:{n}")) != 1:
                    wrong.append((key, count))
                calls.append(key)
            except redis.RedisError as error:
                errors.append(error)

    callers = [threading.Thread(target=caller, args=(number,), daemon=True) for number in range(6)]
    [one.start() for one in callers]
    victims = list(lab.members())[: 3 if "--members" in sys.argv else 1]
    for _ in range(3):
        time.sleep(1)
        lab.ebb("chaos", "down", *victims)
        time.sleep(8)
        lab.ebb("chaos", "revive", *victims)
        lab.converges(40, 3)
    stop.set()
    [one.join() for one in callers]
    lab.figure = (
        f"{len(calls)} INCRs of new keys succeeded, {len(wrong)} of them with a count over 1; {len(errors)} errors"
    )
    lab.expect(not wrong, f"no write took effect twice {wrong[:4] or ''}")
