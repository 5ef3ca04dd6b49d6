#!/usr/bin/env python3
"""Switching hosts off once `ebb wait --hosts` has returned costs plain transactions no error (docs/clients.md#when-a-host-is-retired).

All three hosts of a cluster are retired and switched off. Their gateways held every note of watches. Then redis-py sends each
transaction on a new connection, to a gateway and to the endpoint. With --control the hosts stay on.
"""

import redis
from harness import *
from rebuilds import gateways


def outcome(client):
    with client:
        try:
            client.pipeline(transaction=True).incr("count").execute()
        except redis.RedisError as error:
            return str(error)
    return "ran"


def outcomes():
    seed = Client(lab.url)
    clients = [redis.RedisCluster.from_url(lab.url), redis.Redis(*seed.seed, username="proxy", password=seed.password)]
    return [outcome(client) for client in clients]


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=2,b=2,c=2")
    lab.create(members=3, coordinators=3)
    lab.url = lab.json("endpoint", "db")["url"]
    assert lab.until(lambda: len(gateways(lab)) == 3, 20) and outcomes() == ["ran"] * 2
    hosts = {pod["host"] for pod in lab.get("pods").values() if pod["cluster"]}
    lab.ebb("retire", *hosts)
    lab.ebb("wait", "--hosts", *hosts, "--timeout", "90s")
    if "--control" not in sys.argv:
        lab.ebb("chaos", "down", *hosts)
    seen = collections.Counter(it for _ in range(5) for it in outcomes())
    lab.figure = f"the transactions got {dict(seen)}"
    lab.expect(set(seen) == {"ran"}, "each runs")
