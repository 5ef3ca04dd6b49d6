#!/usr/bin/env python3
"""If a gateway sees redis-py give up a connection before reading its replies, equal writes get `UNCERTAIN` (docs/clients.md).

A pipeline has an INCR, 900 PINGs and a GET, and comes in parts. Its connection is reset, and it is sent again. --control has GETs for the PINGs.
"""

from harness import *
from watchers import Watchers, end

FILLER = [("GET", "other") if "--control" in sys.argv else ("PING",)] * 450
PARTS = [[("INCR", "count"), *FILLER], [*FILLER, ("GET", "other")]]

with Lab() as lab:
    watchers = Watchers(lab)
    for _ in range(2):
        link = watchers.connect()
        link.call("CLIENT", "SETINFO", "LIB-NAME", "redis-py")
        for part in PARTS:
            link.send(part)
            time.sleep(1)
        end(link, by_reset=True)
        time.sleep(0.5)
    count = int(watchers.client.call("GET", "count"))
    lab.figure = f"the count is {count}"
    lab.expect(count == 1, "the INCR runs once")
