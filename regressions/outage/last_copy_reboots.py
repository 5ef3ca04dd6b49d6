#!/usr/bin/env python3
# Expected to fail: the bug is open.
"""Two replicas of a shard lose their disks, and the host of the third reboots. The shard must come back unaided.

With --control no host reboots.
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
    lab.converges(60, 15)
    lab.figure = f"the state is {lab.status()['state']}"
