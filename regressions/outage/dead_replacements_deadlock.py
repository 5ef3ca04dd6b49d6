#!/usr/bin/env python3
"""A cluster in 3 zones has grown from 12 to 18 members, each about 70% full. The host with zone a's 6 members dies
for good, and the zone has a spare host.

Every member that is dead for `replaceAfter` (25 s here) must be replaced, and every shard must get its third copy
back: the data fits the spec, and each zone has a ready host. With `--control` the volumes are far larger.
"""

from harness import *

with Lab() as lab:
    lab.start("--hosts", "a=1,b=2,c=2", mib=36, members=12, coordinators=3, replaceAfter="25s")
    lab.scale(18)
    lab.converges(20)
    lab.ebb("scale", "db", "--volume-size", "1GiB" if "--control" in sys.argv else "9000KiB")
    lab.converges(20)
    lab.ebb("up", "--hosts", "a=2,b=2,c=2")
    lab.ebb("chaos", "down", "a-1")
    time.sleep(3)
    lab.converges(90, 18)
    dead = [name for name, it in lab.members().items() if it["host"] == "a-1"]
    lab.say(f"still on the dead host: { {name: (lab.stages()[name] or ['not marked'])[-1] for name in dead} }")
    lab.figure = f"{len(dead)} dead members left, {len(lab.short_without(dead))} shards with 2 copies"
