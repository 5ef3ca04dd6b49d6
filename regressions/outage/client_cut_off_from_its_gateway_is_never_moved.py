#!/usr/bin/env python3
"""If "a library keeps asking for maps, and never connects to its gateway, as when a firewall blocks that", Ebb "tries up to
three other gateways for its address, 20 s apart" (docs/client-details.md, When Ebb moves clients).

Default redis-py and ioredis are writing when packets between their machine and their gateway's host begin to be dropped.
They reach every other machine. Each must be writing again within 110 s. With --control that host is cut off from
everyone, which is the larger fault.
"""

from writers import *

HOSTS = [f"{zone}-1" for zone in "abcde"]

with Lab() as lab:
    signal.alarm(240)
    net = Network(lab, HOSTS, ["app"], shards=10)
    outcomes = start_writers(net, "app", ["redis-py", "ioredis"])
    host = net.gateway_of("app")[0]
    net.cut([host], ["app", *[*HOSTS, "control"] * ("--control" in sys.argv)])
    returns = expect_returns(lab, outcomes, 110)
    lab.show()
    lab.figure = f"the map named {host} and names {net.gateway_of('app')[0]}; seconds until each wrote again: {returns}"
    net.heal()
