#!/usr/bin/env python3
"""Two replicas of a shard are away, so stand-ins take its writes. Then every host reboots, and the third is on an old disk.

The shard must wait for `ebb recover`, which loses nothing, since the first two are back with their copies. So `status` must not
say that no other member has one. With `--control` the third keeps its disk.
"""

from harness import *

with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", members=10, shards=8, drainRate="64KiB")
    shard = lab.json("shards", "db")[0]
    *away, third = (replica["member"] for replica in shard["replicas"])
    lab.ebb("chaos", "snapshot", third)
    lab.converges(30)
    lab.ebb("chaos", "down", *away)
    assert lab.until(lambda: not any(shard["id"] in lab.shards_of(member) for member in away), 20)
    assert not lab.fill(1, "later")

    lab.ebb("chaos", "down", *lab.members())
    if "--control" not in sys.argv:
        lab.ebb("chaos", "restore", third)
    lab.ebb("chaos", "drop-marks", *"abcde")
    lab.ebb("chaos", "heal")
    if not lab.until(lambda: lab.status()["shards"]["writable"] == 8, 20):
        lab.show()
        lab.expect("--control" not in sys.argv, "only an old disk needs a person")
        lab.expect("no other member has a copy" not in lab.complaints(), "status denies no copy that exists")
        lab.say(lab.recovery().stdout)
    lab.ebb("scale", "db", "--drain-rate", "auto")
    lab.converges(60)
