#!/usr/bin/env python3
"""With default settings each write takes effect once, unless a gateway dies or freezes (docs/clients.md).

The three members of one shard are down for 45 s. Eight default redis-py clients each send one pipeline: 5,000 SETs on that shard,
and on a healthy one an INCR of a counter of their own and 8 GETs of an 8 MiB value. No gateway is disturbed. Each counter must end as 1,
and so must that of an INCR at the pipeline's start.

--control has the members down for 20 s.
"""

import sys
import threading
import time

import redis
from harness import MIB, Lab, slot

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=2,b=2,c=2,d=2,e=2")
    lab.create(members=10)
    time.sleep(2)
    url, shards = lab.json("endpoint", "db")["url"], lab.json("shards", "db")
    holders = lambda shard: {replica["member"] for replica in shard["replicas"]}
    tag = lambda shard: next(
        key for n in range(99999) if shard["slots"][0] <= slot(key := f"{{{n}}}") <= shard["slots"][1]
    )
    seats = set(lab.status()["coordinators"])
    lost = min(shards, key=lambda shard: len(holders(shard) & seats))
    stalled, healthy = tag(lost), tag(next(shard for shard in shards if not holders(shard) & holders(lost)))
    clients, replies = [redis.RedisCluster.from_url(url) for _ in range(8)], {}
    clients[0].set(healthy + "large", b"x" * (8 * MIB))

    def work(n):
        pipeline = clients[n].pipeline().incr(f"{healthy}first{n}")
        for m in range(5000):
            pipeline.set(f"{stalled}{n}:{m}", 1)
        pipeline.incr(f"{healthy}counter{n}")
        for _ in range(8):
            pipeline.get(healthy + "large")
        replies[n] = pipeline.execute(raise_on_error=False)[5001]

    lab.ebb("chaos", "down", *holders(lost))
    threads = [threading.Thread(target=work, args=[n]) for n in range(len(clients))]
    [thread.start() for thread in threads]
    time.sleep(20 if "--control" in sys.argv else 45)
    lab.ebb("chaos", "heal")
    [thread.join() for thread in threads]
    counters = [int(clients[0].get(f"{healthy}counter{n}") or 0) for n in range(len(clients))]
    lab.figure = f"one INCR each gave {[replies.get(n) for n in range(len(clients))]}, and the counters are {counters}"
    told = [replies.get(n) for n in range(len(clients))]
    lab.expect(counters == told and set(counters) == {1}, "each INCR took effect once")
    firsts = [clients[0].get(f"{healthy}first{n}") for n in range(len(clients))]
    lab.expect(set(firsts) == {b"1"}, "no pipeline was sent again")
