#!/usr/bin/env python3
"""A cancel removes the members that the change had added, and no other (docs/planning.md).

A host is retired with a hold, and then the host of the successor. The change is cancelled. --control leaves the second retirement out.
"""

from harness import *

with Lab() as lab:
    signal.alarm(200)
    lab.ebb("up", "--hosts", "a=4,b=2,c=2")
    lab.create(members=6, coordinators=3, shards=8)
    lab.load(1)
    before = sorted(lab.get("volumes"))
    lab.ebb("retire", lab.get("volumes")["db-1"]["host"], "--hold", "1h")
    assert lab.until(lambda: "drained" in lab.stages()["db-1"], 40)
    if "--control" not in sys.argv:
        lab.ebb("retire", lab.get("volumes")["db-7"]["host"], "--hold", "1h")
        lab.until(lambda: "drained" in lab.stages()["db-7"], 40)
    time.sleep(3)
    lab.say(lab.ebb("cancel", "db").stdout)
    time.sleep(10)
    if "--control" not in sys.argv:
        # An added member that was already leaving keeps its own hold.
        lab.ebb("scale", "db", "--hold", "0s")
    lab.converges(30)
    lab.expect(sorted(lab.get("volumes")) == before, "it has its earlier members, and no other")
    lab.figure = f"volumes {sorted(lab.get('volumes'))}"
