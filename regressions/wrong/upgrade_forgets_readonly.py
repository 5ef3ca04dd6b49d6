#!/usr/bin/env python3
"""The manual says that "a pipeline keeps each key's order" (docs/guarantees.md), and "a client that reads from replicas sees them for one slot" (docs/clients.md).

Twelve redis-py clients with a load balancing strategy keep sending the pipeline [SET, GET, SET]. After a live upgrade their host enters maintenance,
so they load a map. --control leaves the upgrade out. A refusal is fine.
"""

import logging

import redis
from harness import *
from redis.cluster import LoadBalancingStrategy

logging.disable()
seen = collections.Counter()


def work(url):
    client = redis.RedisCluster.from_url(url, load_balancing_strategy=LoadBalancingStrategy.ROUND_ROBIN)
    while True:
        key = f"key:{random.random()}"
        try:
            seen[client.pipeline().set(key, "first").get(key).set(key, "later").execute()[1]] += 1
        except (redis.RedisError, redis.exceptions.RedisClusterException):
            seen["refused"] += 1
        time.sleep(0.04)


with Lab() as lab:
    program = shutil.copy(EBB, lab.root / "ebb")
    with open(program, "ab") as file:
        file.write(b"\0")
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1")
    lab.create(members=4, coordinators=3)
    for _ in range(12):
        threading.Thread(target=work, args=[lab.json("endpoint", "db")["url"]], daemon=True).start()
    time.sleep(4)
    for flags in [] if "--control" in sys.argv else [["--to", program], ["--finalize"]]:
        lab.ebb("upgrade", *flags)
        lab.ebb("wait", "--all", "--timeout", "90s")
    lab.say(f"before the move: {dict(seen)}")
    host = max(lab.get("hosts").values(), key=lambda it: it["clients"] or 0)["name"]
    lab.ebb("maintenance", host, "--for", "10m")
    lab.ebb("wait", "--hosts", host, "--timeout", "40s")
    time.sleep(10)
    lab.figure = f"the GETs gave {dict(seen)}"
    lab.expect(seen[b"first"] and not seen[None] + seen[b"later"], "each GET ran at its place in its pipeline")
