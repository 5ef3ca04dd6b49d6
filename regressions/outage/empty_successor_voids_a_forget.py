#!/usr/bin/env python3
"""The power fails everywhere, and zone c's machine is dead. A person runs the `ebb forget` that `status` prints. A second later, a new
machine with an empty disk joins under the same name.

With sound disks one `ebb forget` is enough, and no `ebb recover` is needed. With --control the new machine has another name.
"""

from harness import *
from outages import forget_awaited

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1")
    old = lab.agent("old", "c-1", "c")
    lab.until(lambda: len(lab.get("hosts")) == 3, 10)
    lab.create(members=3, coordinators=3)
    lab.load(1)
    lab.ebb("chaos", "down", "a", "b")
    old.kill()
    lab.ebb("down", home=old.home, check=False)
    lab.ebb("chaos", "drop-marks", "a", "b")
    lab.ebb("chaos", "revive", "a", "b")
    assert lab.until(lambda: not lab.get("hosts")["c-1"]["ready"], 20)
    forget_awaited(lab, "c-1")
    time.sleep(float(os.environ.get("GAP", "1")))
    lab.agent("new", "c-2" if "--control" in sys.argv else "c-1", "c")
    lab.converges(60)
    lab.figure = f"blockers {[it['cause'] for it in lab.status()['blockers']]}"
