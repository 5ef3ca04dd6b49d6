#!/usr/bin/env python3
"""Two zones lose their disks, and the host of one other coordinator reboots. That disk may be an old snapshot, so the
cluster must wait and say why. `ebb recover` must then lose nothing.

With --control no host reboots, and it needs no person.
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
    if "--control" not in sys.argv:
        lab.expect(lab.ebb("wait", "db", "--timeout", "35s", check=False).returncode, "it doesn't go on by itself")
        lab.expect("ebb recover" in lab.complaints(), "`status` names the way out")
        lab.recovery()
    lab.converges(60, 15)
    lab.figure = f"the state is {lab.status()['state']}"
