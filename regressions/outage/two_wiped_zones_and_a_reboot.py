#!/usr/bin/env python3
# Expected to fail: the bug is open.
"""Two zones lose their disks, and the host of one other coordinator reboots. The cluster must come back unaided.

With --control no host reboots.
"""

from harness import *

with Lab() as lab:
    lab.start(mib=1, members=15)
    members = lab.members()
    voter = next(name for name in lab.status()["coordinators"] if members[name]["zone"] == "a")
    lab.ebb("chaos", "down", "b", "d", voter)
    lab.ebb("chaos", "wipe", "b", "d")
    if "--control" not in sys.argv:
        lab.ebb("chaos", "drop-marks", voter)
    lab.ebb("chaos", "heal")
    lab.converges(60, 15)
    lab.figure = f"the state is {lab.status()['state']}"
