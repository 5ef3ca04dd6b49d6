#!/usr/bin/env python3
"""Hardware is replaced under a running client: each old host is retired, `ebb wait` succeeds, and 5 s later the empty
hosts are switched off. A default redis-py RedisCluster sends lone INCRs from 8 threads. It must go on, and count each once.

--control leaves the hosts on. --some retires and switches off only one host at a time, and never the last old one.
"""

import redis
from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=2,b=2,c=2")
    lab.create(members=3, coordinators=3)
    old = sorted({member["host"] for member in lab.members().values()})
    old = old[:2] if "--some" in sys.argv else old
    client = redis.RedisCluster.from_url(lab.json("endpoint", "db")["url"])
    calls, errors, stop, last = collections.Counter(), collections.Counter(), threading.Event(), [0]

    def count(me):
        while not stop.is_set():
            calls[key := f"{me}:{random.randrange(50)}"] += 1
            try:
                client.incr(key)
                last[0] = time.monotonic()
            except Exception as error:
                errors[repr(error)[:90]] += 1
                time.sleep(0.1)

    users = [threading.Thread(target=count, args=(n,), daemon=True) for n in range(8)]
    [user.start() for user in users]
    lab.ebb("retire", *old)
    lab.converges(60)
    lab.expect(not any(volume["host"] in old for volume in lab.get("volumes").values()), f"no volume is left on {old}")
    time.sleep(5)
    if "--control" not in sys.argv:
        for hosts in [[host] for host in old] if "--some" in sys.argv else [old]:
            lab.ebb("chaos", "down", *hosts)
            time.sleep(3)
    time.sleep(15)
    goes_on = time.monotonic() - last[0] < 2
    stop.set()
    values = [time.sleep(1)] and Client(lab.json("endpoint", "db")["url"]).insist(
        [("GET", key) for key in calls], time.monotonic() + 10
    )
    doubled = sum(int(value or 0) > calls[key] for key, value in zip(calls, values))
    lab.figure = f"{sum(calls.values())} INCRs, {doubled} doubled, the client {'goes on' if goes_on else 'is stranded'}, errors {dict(errors)}"
    lab.expect(goes_on and not errors and not doubled, "the client sees nothing of it")
