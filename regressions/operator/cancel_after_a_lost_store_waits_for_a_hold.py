#!/usr/bin/env python3
"""Promise (planning.md#what-never-waits): "A cancel takes effect at once: the members that the change had added go with no window or hold."

The spec has a hold of an hour. A host is retired, the orchestrator's store is lost, and the change is cancelled. --control keeps the store.
"""

# Expected to fail: only the store knew which members the change had added.
from harness import *

with Lab() as lab:
    signal.alarm(200)
    lab.ebb("up", "--hosts", "a=3,b=2,c=2")
    lab.create(members=6, coordinators=3, shards=4, hold="1h")
    lab.load(1)
    before = sorted(lab.get("volumes"))
    lab.ebb("retire", lab.get("volumes")["db-1"]["host"])
    assert lab.until(lambda: lab.status()["drain"].get("heldUntil"), 40)
    lab.ebb("chaos", "kill", "orchestrator")
    if "--control" not in sys.argv:
        for path in (lab.home / "orchestrator").glob("store.*"):
            path.unlink()
    lab.ebb("up")
    time.sleep(10)
    lab.say(lab.ebb("cancel", "db").stdout)
    lab.converges(30)
    lab.expect(sorted(lab.get("volumes")) == before, "it has its earlier members, and no other")
    lab.figure = f"volumes {sorted(lab.get('volumes'))}"
