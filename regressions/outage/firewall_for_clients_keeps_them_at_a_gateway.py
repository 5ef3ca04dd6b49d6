#!/usr/bin/env python3
"""A firewall keeps one client's address from its gateway, which all hosts can still reach. Default redis-py must write within 20 s.

With --control the ports stay open.
"""

import redis
from links import *


def can_write():
    try:
        return redis.RedisCluster.from_url(lab.url).set("key", 1)
    except (redis.RedisError, redis.exceptions.RedisClusterException):
        return False


with Lab() as lab:
    far = FarHost(lab)
    far.attract_clients(lab.url)
    # Four of the hosts share this address, so the client's sockets are told apart by their group.
    os.setegid(4242)
    far.filter(f"meta skgid 4242 ip daddr {FAR} tcp dport {far.gateway_ports} reject with tcp reset", "output")
    has_written = lab.expect(lab.until(can_write, 20), "the client can write")
    lab.figure = "it wrote" if has_written else "it was sent only to the gateway that it can't reach"
    os.setegid(0)
    run("nft flush ruleset")
