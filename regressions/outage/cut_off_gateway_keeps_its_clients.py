#!/usr/bin/env python3
"""A client whose gateway is cut off from the other members finds another, though it can still reach that one.

A default redis-py client writes through host e-1, which then reaches only clients and the orchestrator. Within 45 s the client must be
able to write 20 keys in a row. --control cuts nothing off.
"""

import redis
from links import *


def is_sent_far(source):
    """Makes that the address of new connections, since it decides a client's gateway."""
    run(f"ip address add {source}/24 dev near && ip route change 10.9.0.0/24 dev near src {source}")
    run(f"ip route change local 10.9.0.1 dev near table local src {source}")
    return redis.RedisCluster.from_url(lab.url).get_primaries()[0].host == FAR


def writes():
    try:
        return all(client.set(f"key:{n}", n) for n in range(20))
    except redis.RedisError as error:
        lab.say(error)


with Lab() as lab:
    far = FarHost(lab)
    assert any(is_sent_far(f"10.9.0.{n}") for n in range(3, 100))
    client = redis.RedisCluster.from_url(lab.url)
    assert writes()
    far.filter(f"tcp sport {far.gateway_ports} accept; tcp dport 7000 accept; ip saddr {FAR} drop")
    began = time.monotonic()
    lab.expect(lab.until(writes, 45), "the client writes again")
    lab.figure = f"after {time.monotonic() - began:.0f} s the client uses {client.get_primaries()[0].name}"
    run("nft add table ip cut && nft delete table ip cut")
