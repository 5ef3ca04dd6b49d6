#!/usr/bin/env python3
"""docs/guarantees.md: "A pipeline keeps each key's order through any outage ... Ebb assumes only that the slot doesn't come
back to that gateway while the sender is held up in the middle of that pipeline".

Two hosts go through `ebb maintenance`, one after the other. During the first, each of 24 default redis-py clients reads one
key. During the second it reads others, and so reloads its map. Later, with no slot moving, each client sends one pipeline: 100
GETs, and then SETs of its key to 1, 2, ... 400. No other thread uses a client, but one computes. The key must end as 400.

--control leaves out the one read during the first maintenance.
"""

import sys
import threading
import time

import redis
from harness import Client, Lab, slot

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=5)
    time.sleep(2)
    url, members = lab.json("endpoint", "db")["url"], lab.members()
    plain = Client(url)
    slots = lambda: plain.link(plain.seed).call("CLUSTER", "SLOTS")

    def led_by(member, prefix, count):
        ranges = [shard["slots"] for shard in lab.json("shards", "db") if shard["primary"] == member]
        return [key for n in range(9999) if any(a <= slot(key := f"{prefix}{n}") <= b for a, b in ranges)][:count]

    def maintain(member, meanwhile):
        lab.ebb("maintenance", members[member]["host"], "--for", "5m")
        assert lab.until(lambda: not led_by(member, "k", 1), 20)
        time.sleep(2.5)
        meanwhile()
        lab.ebb("maintenance", members[member]["host"], "--for", "0s")
        assert lab.until(lambda: led_by(member, "k", 1), 60)
        time.sleep(6)
        lab.say(f"{member}'s host has been through maintenance")

    clients = {key: redis.RedisCluster.from_url(url) for key in led_by("db-2", "key:", 24)}
    others = led_by("db-3", "other:", 10)
    maintain("db-2", lambda: [client.get(key) for key, client in clients.items() if "--control" not in sys.argv])
    others = [key for key in others if key in led_by("db-3", "other:", 999)]
    maintain("db-3", lambda: [client.get(key) for client in clients.values() for key in others])

    def compute():
        while not done.is_set():
            sum(range(1000))

    before, done, wrong = slots(), threading.Event(), []
    threading.Thread(target=compute, daemon=True).start()
    for key, client in clients.items():
        pipeline = client.pipeline()
        for n in range(100):
            pipeline.get(
                next(
                    other
                    for m in range(999)
                    if client.get_node_from_key(other := f"{n}:{m}") == client.get_node_from_key(key)
                )
            )
        for n in range(1, 401):
            pipeline.set(key, n)
        assert pipeline.execute()[100:] == [True] * 400
        if (value := client.get(key)) != b"400":
            wrong.append((key, value))
    done.set()
    lab.expect(slots() == before, "no slot moved while the pipelines were sent")
    lab.figure = f"every SET got OK, and {len(wrong)} of {len(clients)} keys don't end as 400: {wrong[:4]}"
    lab.expect(not wrong, "each key has the last value that its pipeline gave it")
