#!/usr/bin/env python3
"""The power fails while a new cluster still has one coordinator, and one member's host is dead. The cluster must come up unaided.

With --control the processes are only killed.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=2")
    lab.stop_unnoticed("e-1")
    lab.ebb("apply", "-f", "-", stdin=lab.spec(members=5, coordinators=5, replaceAfter="10s"))
    assert lab.until(lambda: len(lab.status()["coordinators"]) == 1, 10)
    time.sleep(1)
    live = [name for name, member in lab.members().items() if member["host"] != "e-1"]
    assert len(live) == 4 and len(lab.status()["coordinators"]) == 1
    lab.ebb("chaos", "down", *live)
    if "--control" not in sys.argv:
        lab.ebb("chaos", "drop-marks", *live)
    lab.ebb("chaos", "revive", *live)
    lab.converges(60)
    lab.figure = f"the state is {lab.status()['state']}"
