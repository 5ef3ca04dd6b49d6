#!/usr/bin/env python3
"""Three of five coordinators lose their disks, and the orchestrator loses its store, which said who they are.

`status` must name `ebb recover`, which must bring the cluster back. With --all, all five lose theirs. With --control the store is kept.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up")
    lab.create(members=10)
    voters = lab.status()["coordinators"]
    lab.ebb("chaos", "down", *voters)
    lab.ebb("chaos", "wipe", *(voters if "--all" in sys.argv else voters[:3]))
    lab.ebb("chaos", "revive", *voters)
    time.sleep(3)
    lab.ebb("chaos", "kill", "orchestrator")
    if "--control" not in sys.argv:
        (lab.home / "orchestrator" / "store.redb").rename(lab.root / "store.redb.aside")
    lab.ebb("up")
    time.sleep(7)
    is_named = lab.until(lambda: "ebb recover" in lab.complaints(), 30)
    lab.show()
    lab.expect(is_named, "status names `ebb recover`")
    lab.recover()
    lab.expect(lab.until(lambda: (it := lab.status()["shards"])["writable"] == it["total"] > 0, 30), "writes go on")
    lab.figure = f"status names the command: {is_named}"
