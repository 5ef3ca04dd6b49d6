#!/usr/bin/env python3
"""A transaction with no watch runs at its first try, once the maps have dropped the hosts that are gone (docs/clients.md#watch).

The machines of a client's gateway and standby, which hold its notes of watches, stop for good. Each transaction has a new connection.
With --control they don't stop.
"""

from rebuilds import as_library
from streams import *
from watchers import runs


def connect():
    link = as_library(lab, client.seed)
    assert link.call("AUTH", "proxy", client.password) == "OK"
    return link


with Lab() as lab:
    streams = Streams(lab)
    lab.url, client = streams.url, Client(streams.url, 10)
    if "--control" not in sys.argv:
        lab.ebb(
            "chaos", "freeze", streams.host, streams.standby, f"{streams.host}/gateway", f"{streams.standby}/gateway"
        )
        assert lab.until(lambda: len(streams.ask("GATEWAYS")) == 3, 30)
    assert lab.until(lambda: connect().call("SET", "count", 0) == "OK", 30)
    ran = sum(runs(connect(), "INCR", "count") for _ in range(20))
    lab.ebb("chaos", "heal")
    lab.figure = f"{ran} of 20 ran"
    lab.expect(ran == 20, "each runs")
