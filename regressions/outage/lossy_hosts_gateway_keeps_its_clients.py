#!/usr/bin/env python3
"""A client leaves a gateway whose host loses packets, and each of its writes counts once.

A default redis-py client writes through host e-1, which then loses a fifth of what it sends to the other members. Within 30 s the client
must be at another gateway. --control loses nothing, and the client must stay.
"""

import redis
from links import *

with Lab() as lab:
    far = FarHost(lab)
    far.attract_clients(lab.url)
    client, done, unsure = redis.RedisCluster.from_url(lab.url), 0, 0
    is_far = lambda: client.get_primaries()[0].host == FAR
    far.filter(
        f"tcp sport {far.gateway_ports} accept; tcp dport 7000 accept; ip saddr {FAR} numgen random mod 5 == 0 drop"
    )
    began = time.monotonic()
    while is_far() and time.monotonic() < began + 30:
        try:
            done += bool(client.incr("count"))
        except redis.ResponseError as error:
            lab.say(error)
            unsure += "not run" not in str(error)
    lab.figure = f"after {time.monotonic() - began:.0f} s the client uses {client.get_primaries()[0].name}"
    lab.expect(is_far() == ("--control" in sys.argv), "the client moves only off a lossy host")
    run("nft add table ip cut && nft delete table ip cut")
    lab.expect(done <= int(client.get("count")) <= done + unsure, "each write counts once")
