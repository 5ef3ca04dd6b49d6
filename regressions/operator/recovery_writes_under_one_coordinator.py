#!/usr/bin/env python3
"""Every coordinator loses its disk, and `ebb recover` runs while the operator hangs, so that no seat is filled.

No shard may take writes before the coordinators span their zones. With --control the operator runs.
"""

from harness import *

with Lab() as lab:
    lab.env["EBB_OPERATOR_TIMEOUT"] = "30s"
    lab.ebb("up")
    lab.create(members=10)
    voters = lab.status()["coordinators"]
    for verb in ["down", "wipe", "revive"]:
        lab.ebb("chaos", verb, *voters)
    lab.until(lambda: "ebb recover" in str(lab.status()["blockers"]), 30)
    if "--control" not in sys.argv:
        lab.ebb("chaos", "freeze", "operator")
    lab.recovery()
    time.sleep(3)
    status = lab.status()
    seated, writable = len(status["coordinators"]), status["shards"]["writable"]
    lab.expect(seated == len(voters) or writable == 0, "shards take writes only once every seat is filled")
    lab.figure = f"{writable} shards take writes under {seated} coordinators"
    lab.ebb("chaos", "heal")
