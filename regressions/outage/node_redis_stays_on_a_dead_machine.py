#!/usr/bin/env python3
"""When "your gateway's machine dies or freezes ... your library connects to another gateway" (docs/clients.md, When a
machine dies). The table under Connecting, and docs/known-issues.md, name only ioredis as needing a timeout for that.

node-redis is set up as that table says, and is writing when its gateway's machine falls silent, as in a power cut. It must
be writing again within 110 s. With --control the client is ioredis, set up as the table says.
"""
# Expected to fail: the bug is open.

from writers import *

HOSTS = [f"{zone}-1" for zone in "abcde"]

with Lab() as lab:
    signal.alarm(240)
    net = Network(lab, HOSTS, ["app"], shards=10)
    outcomes = start_writers(
        net, "app", os.environ.get("CLIENTS", "ioredis" if "--control" in sys.argv else "redis").split()
    )
    net.cut(net.gateway_of("app")[:1], [*HOSTS, "control", "app"])
    lab.figure = f"seconds until it wrote again: {expect_returns(lab, outcomes, 110)}"
    net.heal()
