#!/usr/bin/env python3
"""Two replicas of a shard lose their disks, and the host of the third reboots. That disk may be an old snapshot, so the
shard must wait and say why. `ebb recover` must then lose nothing.

With --control no host reboots, and it needs no person.
"""

from harness import *

with Lab() as lab:
    lab.start(mib=1, members=15)
    voters = set(lab.status()["coordinators"])
    rows = [[replica["member"] for replica in shard["replicas"]] for shard in lab.json("shards", "db")]
    *lost, last = next(row for row in rows if not voters & set(row))
    lab.ebb("chaos", "down", *lost, last)
    lab.ebb("chaos", "wipe", *lost)
    if "--control" not in sys.argv:
        lab.ebb("chaos", "drop-marks", last)
    lab.ebb("chaos", "heal")
    if "--control" not in sys.argv:
        lab.expect(lab.ebb("wait", "db", "--timeout", "35s", check=False).returncode, "it doesn't go on by itself")
        lab.expect("ebb recover" in lab.complaints(), "`status` names the way out")
        lab.recovery()
    lab.converges(60, 15)
    lab.figure = f"the state is {lab.status()['state']}"
