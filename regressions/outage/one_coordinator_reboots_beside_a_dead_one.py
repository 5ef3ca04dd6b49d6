#!/usr/bin/env python3
"""The power fails on the machines of two coordinators of three, and one of them stays dead. The leader's machine runs on, so its
log is the longest.

The coordinators must wait, and every shard take writes again once the dead host is forgotten. With --control no host reboots.
"""

from harness import *
from outages import forget_awaited

with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2", mib=2, members=6, coordinators=3, shards=12)
    status, members = lab.status(), lab.members()
    rebooted, dead = (name for name in status["coordinators"] if name != status["coordinatorHealth"]["leader"])
    lab.ebb("chaos", "down", members[rebooted]["host"], members[dead]["host"])
    time.sleep(2)
    if "--control" not in sys.argv:
        lab.ebb("chaos", "drop-marks", rebooted)
    lab.ebb("chaos", "revive", members[rebooted]["host"])
    began = time.monotonic()
    if "--control" not in sys.argv:
        forget_awaited(lab, members[dead]["host"])
    replies = Client(lab.url).insist([("SET", f"key:{n}", "x") for n in range(300)], began + 60)
    lab.expect(set(replies) == {"OK"}, "every shard takes writes within 60 s")
    lab.figure = f"the writes ended after {time.monotonic() - began:.0f} s"
    lab.ebb("chaos", "heal")
    lab.converges(40, 6)
