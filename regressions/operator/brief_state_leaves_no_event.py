#!/usr/bin/env python3
# Expected to fail: the bug is open.
"""`StateChanged` follows each change of state or safety (docs/cli.md).

A member is killed ten times, and restarts at once. Whenever `status` saw that, there must be an event. With `--control` it stays down for 3 s.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=2,b=2,c=2")
    lab.create(members=6, coordinators=3, shards=8)
    member = next(name for name in lab.members() if name not in lab.status()["coordinators"])
    events = lambda: sum(event["reason"] == "StateChanged" for event in lab.json("events"))
    missed = 0
    for _ in range(10):
        before = events()
        if "--control" in sys.argv:
            lab.ebb("chaos", "down", member)
            time.sleep(3)
            lab.ebb("chaos", "heal")
        else:
            os.kill(lab.get("pods")[member]["pid"], signal.SIGKILL)
        was_seen = lab.until(lambda: lab.status()["state"] != "converged", 1, 0.01)
        lab.ebb("wait", "db", "--timeout", "30s")
        time.sleep(2)
        missed += bool(was_seen) and events() == before
    lab.figure = f"{missed} of 10 left no event"
    lab.expect(not missed, "each change that `status` showed has an event")
