#!/usr/bin/env python3
"""No gateway is replaced while it hands clients over, since its successor would get the letters that keep their writes in order.

`ebb rebalance` comes just before a rollback reaches the gateways. No log may show a successor's start inside a hand-over. With --control
the hand-overs end first.
"""

import re

from harness import *
from rebuilds import rebuild

with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1", mib=1, members=3, coordinators=3)
    logs = lambda: [log.read_text() for log in lab.home.glob("hosts/*/gateway/log")]
    hand_overs = lambda: [it for log in logs() for it in re.findall(r"(?s)Some\(Spread\).*?: None", log)]
    lab.ebb("upgrade", "--to", rebuild(lab), "--soak", "1s")
    lab.ebb("wait", "--all", "--timeout", "60s")
    lab.ebb("rebalance", "db")
    lab.expect(lab.until(lambda: all("Spread" in log for log in logs()), 20, 0.01), "the hand-overs begin")
    if "--control" in sys.argv:
        lab.until(lambda: len(hand_overs()) == 3, 20)
    lab.ebb("upgrade", "--rollback")
    lab.ebb("wait", "--all", "--timeout", "60s")
    lab.until(lambda: len(hand_overs()) == 3, 20)
    split = 3 - sum("serving db" not in it for it in hand_overs())
    lab.figure = f"{split} of 3 gateways were replaced in mid-hand-over"
    lab.expect(split == 0, "each gateway ends its hand-over first")
