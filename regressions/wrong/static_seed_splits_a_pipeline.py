#!/usr/bin/env python3
"""A pipeline of redis-py with `dynamic_startup_nodes=False` keeps its order while another thread loads a map, as after a timeout."""

import redis
from harness import *


def load_maps():
    while not done.wait(0.02):
        client.nodes_manager.initialize()


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    time.sleep(2)
    client = redis.RedisCluster.from_url(lab.json("endpoint", "db")["url"], dynamic_startup_nodes=False)
    done, wrong = threading.Event(), 0
    threading.Thread(target=load_maps, daemon=True).start()
    for number in range(40):
        pipeline = client.pipeline()
        for _ in range(2000):
            pipeline.incr(f"k{number}")
        wrong += pipeline.execute() != list(range(1, 2001))
    done.set()
    lab.figure = f"{wrong} of 40 pipelines lost their order"
    lab.expect(not wrong, "every reply is the next number")
